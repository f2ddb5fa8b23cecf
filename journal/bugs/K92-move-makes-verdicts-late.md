# K92: a planned move pauses a chain, so a verdict can be late

Status: not a bug

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover --runs move`, and a quiet chain in the simulator.

**Cause.** A move takes the path of a crash: the heir claims the chain, learns the taps' clocks and replays. A quiet chain has
only 0.35 s to spare.

**Fix.** Nothing was tried. It costs time and gives no wrong answer: readers are told that they are behind, and no block is skipped or repeated.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 7 asks that a move report no block twice and skip none; it gives no time. A move
is not the "steady state" of promise 6, so that promise is kept if "the reader is told that it is behind", and `faults` fails a run in which it is not (`stale_read`).

**Test.** `Lateness.AQuietChainIsCurrentAgainASecondAfterAMove`, at the same 40 moments as the test that it replaces.

**Cost.** None.
