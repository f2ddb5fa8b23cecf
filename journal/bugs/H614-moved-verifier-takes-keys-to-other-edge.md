# H614: A verifier that is moved to another edge server is given its old server's chains' new keys there, and the chains keep those keys.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "A chain's key goes to no other edge server."
- **What happens:** a verifier starts on another edge server while it still has chains. It is given their new keys there. The chains then move to a spare, under those keys. The script sees this by `chainwitness_chains` and the chain's version.
- **Cause:** `save_node` (src/control/apply_specs.cc) rotates the keys and leaves the assignment.
- **Runs:** 3 of 3.
- **Fix:** in that command, take away the chains that it may not hold.

**Test.** `tests/finds/operators/moved_verifier_takes_keys_to_other_edge.py`, which is expected to fail.
