# N7501: Packets that wait in a kernel tagger's queues through a CPU's stall read `drop` on the first link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), [trying parking](../trying-parking-and-the-keeper.md).

**How it showed.** `bench cloud --changes 3 --tamper 0.005 --seed 7501` shared its cores with tests that stall a CPU for up to 0.8 s. Four verdicts accused `tagger[a]>fw` of dropping 63 packets of two guests, all in one second. All had arrived.
One of them bore a deed, which shows that it took 0.5 s. No stall was told. That they waited in the tagger is inferred: a later run under stalls did not show it again.

**Cause.** A tap's own stall starts a packet's time limit anew, but only if the verifier knows of it as it takes the packet's entry. A kernel tagger called its log complete past frames that it still held, and told of their stall only as they left.
That is older than parking. Of parked frames it never told.

**Rule.** The log ends before the oldest frame that is still in a queue, or in the backlog behind it. Frames that a pull finds there, and a later one finds again after 0.1 s, are told as a stall before the log passes them (`src/kernel/queue_waits.h`).
A queue that keeps them for 1.5 s is given up, since it may have lost them.

**Cost.** Under floods with spells of 3 ms, the log was 0.1 to 3 ms behind on average, and 17 ms at most. A stall holds back the logs of all that tagger's chains. That of a shared queue is told to all of them.

**Left.** If the tap's process stands still as well, it sees no wait. It then tells only of frames that were still in a spell's queue, as before, though now in time. [N7401](N7401-lab-does-not-time-the-kernel.md) may have been this bug.

**Test.** `WatchedPumpTest.N7501_*`, which fails without the rule, `StalledGatesTest.N7501_*` and `QueueWaitsTest.*`.
