# H202: Taking an idle, healthy instance off the list erases the last 3 s of drops on the link to its function.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** as H201.
- **Seen:** 10 drops on `tagger>fw`, a second before a healthy standby that never got a packet is unlisted. None is told; the blocks are `settings_changed`. It reaches back about 3 s.
- **Cause:** `note_leavers` blinds the leaver for all that is undecided, and beside an idle instance a drop is undecided for 3 s.
- **Fix:** read the leaver's retired log to its end, and blind it only if it does not answer.

**Test.** `tests/finds/networks/removed_instance_swallows_drops.py`, which is expected to fail.
