# N6605: one read called an idle chain behind, with no fault staged

Status: fixed
Class: LATE

**Found by.** A tester (a model), in [a live run](../trying-deferred-saves.md) with seed 6602, as `idle_shown_as_behind`.

**How it showed.** 4.4 s into the run, one plain read said `behind: true` with no age. The other 232 steady reads did not, nor did 542 in a second run of that seed.

**Cause.** Leaders are spread every 5 s, and a new leader knows no age until each verifier's next report, up to 300 ms later. In simulated time, a handover gave that very answer at each of eight moments.
The live run's logs were not kept, so that it had a handover then is inferred from the time and the missing age.

**Fix.** If an answer lacks an age, and the gateway has watched that leader for under 700 ms, a request's read is repeated every 100 ms. Streams do not wait: they keep their last age.

**Test.** `NewLeader.N6605_*`, which failed without the fix.

**Cost.** In those 700 ms, a read of a chain that has no verifier waits for their end.
