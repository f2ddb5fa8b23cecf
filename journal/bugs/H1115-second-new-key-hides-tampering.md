# H1115: Two new keys in a row leave 3 s of a link's injections and some drops without a finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** operations.md, "What a change costs", of a new key: "No gap." tap-protocol.md admits a gap in renaming, so the pages disagree.
- **What happens.** With two keys 0.3 s apart, 30 of 139 injections and 4 or 5 of 140 drops get no finding. Their blocks read `settings_changed`. It showed at 0.05 s too, and not at 1, 2.5 or 6 s.
- **Cause.** Logs carry only one former name, so `Recovery::rename` (src/verify/recover/recovery.cc) renames early, and blinds every point.
- **Runs.** 3 of 3. **Fix.** Have the controller hold a second key back until the first has drained.

**Test.** `tests/finds/history/second_new_key_hides_tampering.py`, which is expected to fail.
