# N2805: If one tagger and one exit have both directions, a queue of over 400 ms in one of them reads as drops of the packets that go past every function.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md lets a link hold a packet for 3 s unless later ones come out of it first. UDP went past the only function, which gets TCP. The way back took 600 ms, in order, and the way forward no time.
All 50 answers arrived, and all read `drop` (2 runs of 2). There was no finding when both ways took 600 ms, when each direction had its own tagger and exit, or when the function had no selector (1 run each). 27175e74 has it too (1 run).

**Cause.** Only read. Both directions' last links are one hop, and a `Lane` is known by its source and its receiving instance alone. So packets of the way forward count as overtaking those of the way back.

**Test.** `tests/finds/history/way_forward_overtakes_way_back.py`, which is expected to fail.
