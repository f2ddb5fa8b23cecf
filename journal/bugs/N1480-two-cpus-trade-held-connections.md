# N1480: two flooding connections that trade CPUs as their spells end are now and then reordered at a `tx` point

Status: fixed
Class: OTHER

**Found by.** A developer (a model), [while building the holds](../holding-in-the-kernel.md). Another traced it.

**How it showed.** Two threads sent 300,000 datagrams each, and traded CPUs after every 200. At a bridge port's `tx`, six runs had 201, 63, 0, 0, 10 and 0 late packets. None was lost.
With no holds, at `rx`, or at the sender's own `tx`, none was late.

**Cause.** Each CPU waits for frames in the other's queue, and so neither's timer can run. After 2 ms one takes the other's queue over and flushes it. That happened about 90 times a run, and no other wait
was given up. From reading: Linux empties a queue 64 frames at a time, so its first frames may be in the old CPU's backlog already, and the rest pass them.

**What was tried.** One CPU stops waiting at once, and puts its frame into a new queue, which opens only when the other's frames are through. That was worse: 118 to 751 late a run if it flushed its earlier queue, and
4,488 to 6,869 if not. Why was not found, and it was not kept. To keep a connection on its queue's CPU would end all waiting, but needs RPS, which the service's user may not set.

**The first test** repeated until the bug showed, for at most 15 rounds, and demanded only that nothing was lost.
To demand the bug would be flaky: with bursts of 100 to 1,000 it took from 1 to 13 s in five runs, and did not show in 20 s in two.

**A second try,** which is kept. A queue is taken over only if none of its frames is in its old CPU's backlog, and a deadlock that ends otherwise makes the tagger distrust the chain. The bug still showed, in one of about ten runs of the test on loaded cores. We have no figure for the old code under that load, and no test of the distrust.

It is not [N2581](N2581-busy-server-wrong-verdicts.md): after that fix it showed in one of four runs of the test.

**A third try,** also kept: one of the two CPUs [parks its frame](../parking-frames.md), and a wait that runs out now ends for only one of them. That cured [P9](P9-one-tcp-stream-stops-the-holds.md).
Two parked queues can still wait for each other, which distrusts the chain. This test showed the bug in one of four runs with the first form of parking, unnoticed by the tagger, and in none of five without it, at a load of 70 to 90.
We then found two races by reading, and mended them. Whether either was that run's cause is not known.

**Fix.** [No queue is taken over any more, and a parked one stays shut until what it follows is through](../waiting-for-another-cpu.md). That removes the cause above, and the two parked queues that waited for each other.
On the day of the fix the old code did not show the bug in two plain runs of the test. With a stall of 5 to 160 ms for one frame in 15,000, it did in 2 of 3, and the new code in none of 3. Those may have been N1686's.

**Test.** `PortGatesTest.N1480_*` demands order and no distrust for 15 rounds.
