# H307: Adding a tagger to a chain whose settings were changed earlier tells the tenant of a tagger's restart and a gap that never were.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, Instances: "These changes leave no gap ... add one at its end."
- **What happens:** on a chain past settings version 1, adding a tagger gives an open-ended `tagger_restarted` record and an incident. No node restarted.
  The record is in the flow `0000000000000000-0`, whose blocks do not count from 0 (49 to 113 were seen).
- **Cause:** `Judge::close_log` (src/verify/judge.cc) tells of lost blocks if `tap::follows_another(log)`, even when this tagger has only just joined and has no mark.
- **Fix:** tell nothing for a tagger that the last mark did not list.

**Test.** `tests/finds/history/new_tagger_reads_as_restarted.py`, which is expected to fail.
