# N4780: A single drop near the start or end of a coarse spell is told twice, or not at all.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), in the simulator. The loss was a row of [N4150](N4150-count-misses-some-drops.md). A flood that lasts makes two seams in each spell.

**Cause.** A count told no drop from before its checkpoint, and has no upper bound for its first few tenths of a second. At its end it left out each drop that might lie on either side.

**Rule.** A count overlaps what came before it, and takes off what was told. It ends at a moment that no drop straddles. [counting.md](../../src/verify/counting.md#handoff) has both.

**Wrong guesses.**
- That the told drops are all that a core has. One that is proven waits some tenths of a second for its other half, and the saved core tells it after the spell. Our first form told those twice.
- That every log reaches 4 s back from a checkpoint. A tagger's began at its oldest open block, so the first link still lost drops. Its tap now keeps 4 s too.
- That allowances can be matched to findings whose times overlap. A roughly dated finding then takes another's, and that one is told twice. Each now serves all that may be earlier, and the first to end goes first.

**Cost.** A byte in each checkpoint, and about five for each 50 ms in which a hop lost packets. A report can wait 4 s for its moment.

**Test.** `SparseDrops.N4780_*` has 26 phases, at 2,000 and 100 packets/s, with relapses and crashes. All drops are told once, but for one on the quiet chain, which we think shared its lane with the next (N4150).
It failed on each earlier form of this fix. It was not run on the code before.
