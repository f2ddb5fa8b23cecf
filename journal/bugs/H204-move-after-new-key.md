# H204: Draining a verifier just after a new key opens a gap in which drops go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md, a new key costs "No gap"; promise 7.
- **Seen:** `rotate-key` and at once `node drain`: 11 of 138 drops are untold, with `settings_changed` records. A drain 8 s after the key lost none.
- **Cause, probably:** the checkpoint that the heir gets has the former settings version, so `for_settings` (verify/chain_verifier.cc) discards its place.
- **Fix:** save a checkpoint under the new version before a chain is released, or let the heir resume across settings for which `goes_on_under` holds.

**Test.** `tests/finds/networks/move_after_new_key.py`, which is expected to fail.
