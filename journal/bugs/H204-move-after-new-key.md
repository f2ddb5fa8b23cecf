# H204: Draining a verifier just after a new key opens a gap in which drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** operations.md, a new key costs "No gap"; promise 7.
- **Seen:** `rotate-key` and at once `node drain`: 11 of 138 drops are untold, with `settings_changed` records. A drain 8 s after the key lost none.

**Cause.** That of H101. A checkpoint could also not lie across two logs.

**Fix.** It names the log to read from and the one that the core is in, and both keys. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H204_*`. The tester's script, which failed before, passed on the real programs with the fix.
