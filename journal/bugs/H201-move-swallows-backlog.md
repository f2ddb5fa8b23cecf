# H201: Moving a guest while a paused witness keeps the chain behind erases the drops, modifications and bypasses of the whole backlog, on every hop.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** networks.md, "These changes leave no gap"; operations.md, "what came before the change is judged first".
- **Seen:** the IPS's witness is paused for 9 s, and the firewall is moved as the manual says. None of 5 drops, 5 modifications and 5 bypasses, made 4 s earlier on other hops, is told. Two additions in quick succession, with no fault, also lost about a second's drops on every hop (one run).

**Cause.** A checkpoint that was two lists old made an unknown instance blind at every point.

**Fix.** Every instance of every list since the checkpoint is a source. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H201_*`. The tester's script, which failed before, passed on the real programs with the fix.
