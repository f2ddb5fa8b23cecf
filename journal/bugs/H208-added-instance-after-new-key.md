# H208: Adding an instance 15 s after a new key opens a gap on every hop, in which drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** "These changes leave no gap"; a new key costs "No gap".
- **Seen:** an instance is added 15 s after a new key. 14 of 184 drops on the last link are untold, with `settings_changed` at the tagger and the exit.

**Cause.** A joiner had no former key, which ended the overlap early.

**Fix.** The settings name the former key. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H208_*`. The tester's script, which failed before, passed on the real programs with the fix.
