# H206: While the tagger of the way back is dead, packets injected into the way forward are never told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** with `tagger[east]` dead, none of 10 packets injected into the firewall's forward arm is told. A forward modification there reads as a `drop`.

**Cause.** A tagger's gap cast its shadow on the first links of both directions.

**Fix.** [A gap has a route](../a-gap-has-a-route.md): it casts none where it never sends. The same holds for the last function of one direction and the other's exit.

**Test.** `Excuses.H206_*` and `WayBack.H206_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
