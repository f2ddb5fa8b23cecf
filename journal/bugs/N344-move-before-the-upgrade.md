# N344: a machine that a tap left under 0.3.0 can take it back after the upgrade, which accuses honest packets and locks the right machine out

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** About 360 false `inject`, and the right tagger was refused until it got a new bundle. `9bb1a7a` has the takeover (F10), but not the lock-out.

**Cause.** An upgraded node's record has no enrolment and no past machines, since a node whose settings are unchanged never registers again. So any certificate counts as newer.

**Fix.** None yet; it was found too late to be tried. A node should register again when its record lacks its enrolment. Meanwhile the upgrade steps say to empty such machines.

**Test.** `tests/bugs/operator/old_machine_takes_tap_after_upgrade.py` fails every time. It needs a build of 0.3.0, so CI does not run it.

**Cost.** None.
