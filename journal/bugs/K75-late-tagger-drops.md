# K75: a running kernel tagger that woke `max_delay` late dropped what it held

Status: fixed

**Found by.** The project's own documents.

**How it showed.** 3 to 66 packets in 3 of 8 runs, in the project's earlier figures.

**Cause.** The program could not tell a late process from a paused one, so it gave up on both after `max_delay`. It also dropped a held frame if a packet on
another CPU had found the gate empty a moment before.

**Fix.** The kernel now tells the program of a pause ([holding-without-harm.md](../holding-without-harm.md)). Without that sign, packets wait in order for as
long as the process takes. Only a process that has not run for a whole second past `max_delay` counts as paused all the same, since traffic must flow past one
that hangs. Only a packet that has decided to overtake gives up the held ones.

**Test.** `GatesTest.ALateProcessLosesNothing` fails on `9bb1a7a`. `AllPassesIfTheProcessHangs` checks the limit. No run of `bench cluster` has lost a packet in
a tap since, in eight on overloaded cores.

**Cost.** One more thread. A stall that gives no sign now delays a chain with a held packet for up to a second, where it used to lose a few packets.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.APauseLosesNothing` stands in the place of its library tests.
