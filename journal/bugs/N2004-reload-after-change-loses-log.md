# N2004: A witness that is reloaded before the verifier has read past a change of settings loses its earlier log, and 3 s of injections go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** install.md says that a reloaded witness "misses no packet", and excepts only a new key among changes. chains.md gives a new `max_delay` "No gap".
While the verifier stalls for 1 s, `max_delay` changes and a witness is reloaded. 65 to 67 of 200 injections get no finding, and read `tap_blind` (3 runs of 3). Without the change all are told (1 run).
It also showed with no stall, when the reload followed the command at once (1 run).

**Cause.** A process handed on only its present logs.

**Fix.** It hands on the retired ones too, and that each continues the last. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AWitness.N2004_*`. The tester's script, which failed before, passed on the real programs with the fix.
