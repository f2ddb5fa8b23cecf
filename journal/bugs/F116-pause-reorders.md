# F116: a kernel tagger that was paused for a few milliseconds reordered a connection

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** About once in 4,000 pauses, in the tester's runs.

**Cause.** A held frame was checked for the last time at its point. One that had passed that check could still be outrun by a later packet on another CPU, once
the gate had opened. At `rx` points nothing waited for it at all.

**Fix.** A frame that leaves names, in its gate, the fence that follows it through the CPU's backlog. A packet that would overtake raises the gate's era and
then looks at that fence, and the frame does the reverse, so one sees the other. Until the fence is back, the packet waits too. Frames and fence are written in
one system call (`io_submit`), so the fence comes back even if the process stops at once.

**Test.** `GatesTest.InAPauseNoPacketPassesOneThatHasJustLeft` loses the fences on purpose. It fails if the look at the fence is taken out. It passes on
`9bb1a7a`, whose gate did not open in that test. The tester's script found no reordering in 9,242 pauses and 4.9 million packets.

**Cost.** The tagger needs a kernel with `CONFIG_AIO`. A packet that comes in the microseconds in which a pause meets a write is taken, and may be lost.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.APauseLosesNothing` stands in the place of its library tests.
