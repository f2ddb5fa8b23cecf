# N2007: Two changes of max_delay while the verifier stalls for a second make healthy taps read blind, and nearly 4 s of injections go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** chains.md gives a new `max_delay` "No gap". The verifier is paused for 1 s, and keeps the chain. Two changes are made meanwhile, 0.3 s apart. About 78 of 200 injections get no finding, and read `tap_blind` at both witnesses.
It showed in 3 runs of 3. With one change all are told (1 run).

**Cause.** The verifier heard only of the last settings, and passed over the logs between.

**Fix.** It gets every version. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.N2007_*`. The tester's script, which failed before, passed on the real programs with the fix.
