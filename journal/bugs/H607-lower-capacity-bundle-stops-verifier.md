# H607: Copying a bundle with a lower capacity_pps makes the running verifier take a certificate that the cluster refuses it under.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** the same sentence, which allows a bundle to wait for its restart.
- **What happens:** at their next renewal both verifiers are refused, and show as down. After the chain's next change it falls behind.
- **Cause:** `Renewer::save` takes the copied certificate into use, though it does not describe the running node.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** take it only if `check_described` passes for the node as it runs.

**Test.** `tests/finds/operators/lower_capacity_bundle_stops_verifier.py`, which is expected to fail.
