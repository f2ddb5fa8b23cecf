# V304: Where spells are short, a parking queue takes 128 to 256 frames, and not 16,384.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** In a stall of 0.25 s, about 370 datagrams passed the held one, if an interface changed meanwhile.

**Cause.** The queue was bounded by 128 rooms. A slow look at the interfaces gives the least room, and the stall itself made the look slow.

**Fix.** It is bounded by the wire packets that it has, which each frame's label carries. Rooms size only its batches.

**Test.** `ShapeTest.V304_*`, which fails without it. `tests/bugs/plane/short_stall_overtakes.py` passed its one run; it has no mark, since the GoogleTest covers the fix.
