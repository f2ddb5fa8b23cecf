# N1972: a forged manifest can keep `verify` busy for long

Status: open
Class: LATE

**Found by.** The fuzzer's target `runs`, with 749 bytes of runs under right checksums. A replay took 32 s of CPU with the sanitizers on, and ended. So it was not starved.

**Cause.** The core skips ticks only while no packet is inside a hop. In a debugger, the bound of `Counter::sweep` stood at 1.953 s while the core stepped from 248 s to 1,248 s, 50 ms at a time.
So an exit was unread whose bounds were at least that far apart, and the work grows with that width.
We infer that a far time in the manifest placed a captured packet so loosely. A live tap's times do not come from that placing, but nobody has shown that they cannot be as wide.

**Mend.** Not made. `next_work` could skip to the next sighting that is due when every busy hop waits for one.

**Test.** None of its own, since the fuzzer's input was not kept. The test of [H1004](H1004-manifest-time-hangs-verify.md) shows a far time in a manifest keeping the same loop busy.
