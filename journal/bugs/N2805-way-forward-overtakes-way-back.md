# N2805: If one tagger and one exit have both directions, a queue of over 400 ms in one of them reads as drops of the packets that go past every function.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md lets a link hold a packet for 3 s unless later ones come out of it first. UDP went past the only function, which gets TCP. The way back took 600 ms, in order, and the way forward no time.
All 50 answers arrived, and all read `drop` (2 runs of 2). There was no finding when both ways took 600 ms, when each direction had its own tagger and exit, or when the function had no selector (1 run each). 27175e74 has it too (1 run).

**Cause.** Both directions' last links are one hop, and a `Lane` is known by its source and its receiving instance alone. So packets of the way forward count as overtaking those of the way back.

**Fix.** On such a link each direction has its own overtakers, in the sieve too. No count ends a shadow there early.

**Cost.** A drop in an idle direction is told after 3 s, though the other is busy.

**Test.** `WayBack.N2805_*`, with a real drop in each direction. The tester's script passed on the real programs (one run).
