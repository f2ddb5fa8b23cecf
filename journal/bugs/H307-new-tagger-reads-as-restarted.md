# H307: Adding a tagger to a chain whose settings were changed earlier tells the tenant of a tagger's restart and a gap that never were.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** networks.md, Instances: "These changes leave no gap ... add one at its end."
- **What happens:** on a chain past settings version 1, adding a tagger gives an open-ended `tagger_restarted` record and an incident. No node restarted.
  The record is in the flow `0000000000000000-0`, whose blocks do not count from 0 (49 to 113 were seen).

**Cause.** Any log of a later version was taken to follow a lost one.

**Fix.** A log that began as its tagger was listed follows none. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H307_*`. The tester's script, which failed before, passed on the real programs with the fix.
