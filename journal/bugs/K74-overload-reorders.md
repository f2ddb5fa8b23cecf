# K74: a kernel tagger reordered a connection on an overloaded machine

Status: fixed

**Found by.** The project's own documents.

**How it showed.** Once, as `connection_reordered` in `bench cluster --seconds 8 --seed 7401`. That run was not kept, so which cause it met is not known.

**Cause.** Reading the code gave four ways, all of which need a stalled thread or CPU. One is F116, which a late process opened as a paused one did. The
standby thread could write on one CPU while the other's frames still lay in its backlog. And frames were released by their time, which two CPUs racing for a
gate can put in the wrong order.

The fourth was found after a reviewer (a model) had opened the bug again, and is the only one that has been made to happen without a pause. A packet passes the open gate, and waits in its CPU's backlog for its next hop.
The next is held. If that CPU is slow for the length of the spell, the held one is let go on another, and arrives first.

**Fix.** F116's fence, at every kind of point. No turn is written until the last one's fence is back. Each chain's frames wait in one line, by ticket. And once a frame's copy is in the hold device,
the frame itself goes through its CPU's backlog as a fence does. The copy is not let go before that has ended, or for 0.2 s.

Chance did not repeat it. With real-time processes that took each of four cores away for up to 8, 10 or 30 ms at a time, `9bb1a7a` reordered nothing in six runs of `bench cluster`, nor in 2.6 million packets of one connection.

**Test.** `SlowCpuGatesTest.AHeldPacketDoesNotPassOneThatIsStillInABacklog` failed before: a filter makes one CPU slow. Also F116's, and `LinesTest.NoPartLeavesBeforeAnEarlierOneOfItsLine`.

**Cost.** Each turn writes one more frame, which goes through the backlog eight times, and so does each held frame. A CPU that stalls now delays its chain's held packets past `max_delay`, as it does those before them.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodUnderManySpellsLosesNone` stands in the place of its library tests.
