# N1812: One verifier falls behind 500,000 flows

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench failover` on a loaded machine. No test checks speed.

**How it showed.** Undisturbed, the slowest verdict took 15.5 s, and 1.7 s with 207f277. [The figures](../failover-on-the-counting-core.md).
In one more run, at idle priority, it took 18 s, about 2 of 11 million blocks had no verdict of their own, and 94 deeds gave only 52 `tampered` verdicts.

**Cause.** Only the verifier's busy main thread started jobs on the side threads, one a thread in each round of its loop. Steps of 4.7 ms waited 430 ms. That is from a model's study, not our own run.
We had guessed at the allowance of questions. But a run asks 133, and a floor of 256 changed nothing.

**Mended.** A side thread that ends a job starts the next itself. A chain that has to queue goes to a side thread before it is late, and [each packet costs less](../slices.md).
`FourThreads.N1812_NoJobWaitsForTheRuntimesThread` holds the first.

**Why it is still open.** The study's patch brought the slowest verdict from 8 to 12 s down to 2.0 to 2.2 s on 32 idle cores, and the side threads have been rewritten since.
We had only four cores of an overloaded machine. There 200,000 flows took 3.7 and 5.0 s, and with ee3e5331 4.4 and 2.7 s, which shows nothing. The verifier used 11.4 and 11.7 s of CPU in place of 15.0 and 14.1.
It can be closed once `bench failover --runs none` on idle cores keeps up.

**On 32 idle cores** (not our own runs) 4ab57190 keeps up: its slowest verdicts took 1.94, 2.87 and 2.01 s. That is still over the promised 2 s in two runs of three, so it stays open. [More threads did not help](../spill-threads.md).

**With the second try of spill threads** it took 1.82 and 2.20 s, on 12 cores of a full machine, and 2.02 without. So it stays open until three runs on idle cores are under 2 s. [The figures](../the-verifiers-targets.md).

**With a cheaper ledger,** on 10 cores, it took 1.76, 1.76, 1.74 and 2.90 s, and readers were behind for 3.1 to 5.3 s with a kill (5.0 to 7.6 s with 0.7.0). The slow run fell behind while all its flows were new. [The figures, and what is left](../heirs-and-crowds.md#500000-flows).

**On 32 idle cores,** in three alternating runs, the slowest verdict with no fault took 3.9, 13.0 and 5.7 s with 144d76e4, and 1.8, 6.4 and 4.7 s with be67e71f. With a kill, readers were behind for 6.2, 13.1 and 9.3 s, against 10.7, 7.8 and 6.8.
The cloud took time from the first three of those six. But it took none from the others, which were slower than on ten cores of another machine. That was not traced.
