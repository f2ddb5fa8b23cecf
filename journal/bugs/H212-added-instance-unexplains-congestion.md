# H212: Adding an instance turns that moment's congestion losses into unexplained drops.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** networks.md, Congestion, which excepts only "a tap's restart or a move to another verifier".
- **Seen:** 188 of a declared queue's 1,775 losses are ordinary drops, on which the manual says to page.

**Cause.** A replay used no queue's count from before its start, since the last owner might have.

**Fix.** The checkpoint says how much of each is used. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `QueueLossesTest.H212_*`. The tester's script, which failed before, passed on the real programs with the fix.
