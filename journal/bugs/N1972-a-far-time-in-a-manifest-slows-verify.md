# N1972: a forged manifest can keep `verify` busy for long

Status: fixed
Class: LATE

**Found by.** The fuzzer's target `runs`, with 749 bytes of runs under right checksums. A replay took 32 s of CPU with the sanitizers on, and ended. So it was not starved.

**Cause.** The core skips ticks only while no packet is inside a hop. In a debugger, the bound of `Counter::sweep` stood at 1.953 s while the core stepped from 248 s to 1,248 s, 50 ms at a time.
So an exit was unread whose bounds were at least that far apart, and the work grows with that width.
We infer that a far time in the manifest placed a captured packet so loosely. A live tap's times do not come from that placing, but nobody has shown that they cannot be as wide.

**Shown since** with no forgery: 60 packets an hour apart, of which the exit has the first, the last and a stranger, took 8.7 s without `--entry`.

**Fix.** Once nothing has been due for 120 s, every limit has passed, and what is still inside waits for a sighting. The core then skips to that. So the work follows the number of sightings, and not their times. With 600 s in that place, the case took 1.5 s.

**Test.** `WideBounds.N1972_*`, which would take 60 billion ticks without the fix, and was not run so.
