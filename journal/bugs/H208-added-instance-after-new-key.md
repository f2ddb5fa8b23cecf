# H208: Adding an instance 15 s after a new key opens a gap on every hop, in which drops go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** "These changes leave no gap"; a new key costs "No gap".
- **Seen:** an instance is added 15 s after a new key. 14 of 184 drops on the last link are untold, with `settings_changed` at the tagger and the exit.
- **Cause, probably:** the joiner has no names under the former key, so `Recovery::overlap_is_over` ends the overlap at once, and `Recovery::rename` blinds every source.
- **Fix:** give a joiner the former key during the overlap, or blind only its own hops.

**Test.** `tests/finds/networks/added_instance_after_new_key.py`, which is expected to fail.
