# K9: An injection that never reaches the exit is not told if every tap that saw it restarts before it is read

Status: open

**Found by.** The project's own documents.

**How it showed.** The simulator's audit has to excuse it.

**Cause.** Logs are in memory, so no evidence is left.

**Fix.** No finding is possible. On a chain with traffic the blocks of that time read `tap_blind`; on an idle one nothing is said. A stray
for each witness's lost log, as the exit has, would say so, and would raise an incident on every idle chain at every restart. It was not
tried.

**Test.** `Played.Open_K9_AnInjectionThatOnlyARestartedWitnessSawLeavesARecord`.

**Cost.** None yet.
