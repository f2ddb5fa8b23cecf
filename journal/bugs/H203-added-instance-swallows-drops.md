# H203: Adding an instance erases drops that were made before it was listed.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** as H201.
- **Seen:** 10 drops a second before a third instance is listed are not told, and read `tap_blind` at that instance. With no standby, the last 0.2 s were lost.

**Cause.** A joiner's first gap began long ago.

**Fix.** It begins at its listing, and excuses no packet from before that. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H203_*`. The tester's script, which failed before, passed on the real programs with the fix.
