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

The silent case was not traced. By the code, a CPU may decide to join a queue just as its owner ends the spell, and then be the one to empty it, into its own backlog.
We tried having the owner wait until 0.1 ms after the last join. One silent case remained in 26 runs, against two without, so that is at most a part, and it was not kept.
A queue also remembers only its last joiner, so an earlier one that stalls may take the timer unnoticed.

**Fix.** No CPU adds to another's queue any more, and none overtakes to break a ring: a frame is [parked, and no CPU waits](../no-cpu-waits.md). P9's test has one try.

**Test.** `NoisyGatesTest.N6553_*`, which demand order and no distrust. Before the fix all four cases failed.
