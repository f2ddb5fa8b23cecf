# N6103: One run of a test that kills the tagger during a long spell delivered a connection out of order.

Status: open
Class: OTHER

**Found by.** A developer (a model), running the kernel tests in six shards on four cores, at a load of about 80, just after [the waits were redone](../waiting-for-another-cpu.md).

**How it showed.** In `GatesTest.AllPassesAfterAKillThoughNoProcessFollows` at `a:tx`, datagrams 69 and later came before 1 to 68. None was lost.

**Cause.** Not known. The sender keeps to one CPU, so no wait is involved. That spell's queue is full at about 68 frames, so it may be that it could not be ended. A queue that takes no filler is given up 100 ms later, and frames then pass it, with distrust.
The test cannot tell, since its tagger is dead.

**Tried.** It passed 89 more runs beside five others, as did 90 of the code before. It and its neighbour with a pause then passed 187 with CPUs taken away for up to 150 ms.

**Test.** That one.
