# N2680: In a cluster that was once restored, taps that move to a drill's machine decline chains that never changed.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** install.md: to move a tap, change its `host` and start it from a new bundle. The chain got no verdict in 30 s, and `status` said that it differs from what its taps ran, and must be applied or removed.
It showed in 6 of 6 runs. With the data folder emptied it passed (1 run). It passed on d532ee2e too (1 run), so the fix of N2649 caused it.

**Cause.** Only read. `Changeover::load` clears the chains of a later incarnation, and then sets `changed_over_`. So `declines` finds none to match a chain that is `from_backup`.

**What closed it.** Such a tap starts as one with an empty disk does.

**Test.** `Changeover.N2649_N2680_*`. We did not run it without the fix. The tester's script passes.
