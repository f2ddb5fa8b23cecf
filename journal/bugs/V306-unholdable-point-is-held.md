# V306: A point at which nothing may be held is held all the same, if its chain has another point.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 14 to 21% were overtaken at an `rx` with RPS, and 92 of 40,001 lost at an ifb's `tx`. The log said that nothing was held.

**Cause.** A frame joined any queue of its chain on its CPU, whatever its hook.

**Fix.** A queue belongs to one hook, and a frame with an obstacle waits only behind its own connection. One point's obstacle also stops its whole chain's spells, until that point has had no frame for 2 s. Since [N8067](N8067-one-quiet-port-ends-a-chains-holds.md), it must also have over a fifth of the chain's frames. So `status` is steady, and no unheld frames pass held ones to show a link the spells.

**Cost.** Such a chain needs a neighbour to be clean. A chain with several busy ports takes a queue for each.

**Test.** `ShapeTest.V306_*`, which fails without it. `tests/bugs/plane/unholdable_point_is_held.py` passed its one run; it has no mark, since the GoogleTest covers the fix. So did `--kind ifb`.
