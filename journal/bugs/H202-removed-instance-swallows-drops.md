# H202: Taking an idle, healthy instance off the list erases the last 3 s of drops on the link to its function.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** as H201.
- **Seen:** 10 drops on `tagger>fw`, a second before a healthy standby that never got a packet is unlisted. None is told; the blocks are `settings_changed`. It reaches back about 3 s.

**Cause.** An instance that had left was not read, and so blind for all that was undecided. Its tap would also have refused the verifier.

**Fix.** It is read to the end of its log, and group 0 tells it who may. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H202_*`, `Earlier.H202_*`, `AWitness.H202_*`. The tester's script, which failed before, passed on the real programs with the fix.
