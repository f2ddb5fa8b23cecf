# H205: While the exit of the way back is dead, drops on the last link of the way forward are never told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** on the manual's two-way chain with `exit[west]` dead, none of 10 forward drops before `exit[east]` is told. It lasts while that exit is down.

**Cause.** Both directions end in one hop, which kept one end for all its exits' gaps.

**Fix.** [A gap has a route](../a-gap-has-a-route.md): a gap excuses only packets that can be sent to its instance.

**Test.** `Excuses.H205_*` and `WayBack.H205_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
