# N686: without `--entry`, a packet that the first link holds into a pause reads clean

Status: open

**Found by.** A developer (a model), with a tester's random chains on the real programs, while fixing N681. The program before that fix does the same.

**How it showed.** A packet was held for 0.9 s while 40 others passed, and came before the traffic went on. Its block was clean. With `--entry` it is a drop.

**Cause.** By reading: without an entry only a run's last packet has a known time, so the aligner never asks whether another was held. The block's bytes
all arrive, and its MAC is right.

**Fix.** None, and none was tried, for lack of time. `FirstLinkWatch` sees that a run is one short and that the next stretch has one too many, but so does a
moment's reordering across a run's end. It would also have to see that the extra packet came over 0.4 s later, on a clock that fits the markers on both sides.

**Test.** `tests/bugs/captures/held_into_pause_without_entry.py`. It is expected to fail.

**Cost.** None.
