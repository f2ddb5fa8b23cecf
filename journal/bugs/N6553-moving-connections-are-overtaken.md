# N6553: Connections that keep changing their CPUs can still put their chain's packets out of order, now and then in silence.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md). It is what [N1480](N1480-two-cpus-trade-held-connections.md)'s fix leaves.

**How it showed.** One connection kept to its CPU, and two others of its chain changed theirs every three packets. A run was 3 s and about 75,000 of the first one's packets. None was ever lost.

| Spells | Runs in which the first was reordered, by 1 to 10 packets | With no distrust |
|---|---|---|
| Of 3 ms, at `tx`, on four idle cores | 4 of 36 | 1 |
| The same at `rx` and `tx`, with no more than the first 8 queues | 4 of 21 | 1 |
| Nearly always shut, with those 8, on three busy cores | 15 of 16 | 2 |

`BothWaysGatesTest.P9_*` hides a like case behind its eight tries. With one try, on three busy cores, its chain was distrusted in 5 of 26 runs at `tx`, and in none of 26 at `rx`.
Eleven runs of the real programs, whose floods change CPU less often, reordered none of 9 million datagrams.

**Cause.** Where the chain is distrusted, CPUs that could not park were waiting for each other, and one overtook, as designed.

In the silent case, a CPU's parked queue sent its frames before that CPU's earlier queue, which it was to follow. The old programs, with counters added, showed that in all 11 silent reorderings of one set of runs.
In 10 the earlier queue had been ended early. Which step let the later one open was not traced further.
We had guessed at a CPU that joins a queue as its owner ends the spell. None of 47 silent reorderings had a frame leave by a joining CPU.

**Fix.** No CPU adds to another's queue any more, and none overtakes to break a ring: a frame is [parked, and no CPU waits](../no-cpu-waits.md). A connection now stays in one queue until its frames have left. P9's test has one try.
In the same traffic, 0 of 4,759 stretches of 400 packets were reordered or distrusted. Before, 72 of 5,738 were reordered, 47 of them in silence.

**Test.** `NoisyGatesTest.N6553_*`, which demand order and no distrust. Before the fix all four cases failed.
