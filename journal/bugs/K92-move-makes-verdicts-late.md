# K92: a planned move pauses a chain, so a verdict can be late

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover --runs move`, and a quiet chain in the simulator.

**Cause.** A move takes the path of a crash: the heir claims the chain, learns the taps' clocks and replays. A quiet chain has
only 0.35 s to spare.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** `Lateness.Open_K92_APlannedMoveMakesNoVerdictLate`, expected to fail.

**Cost.** None.
