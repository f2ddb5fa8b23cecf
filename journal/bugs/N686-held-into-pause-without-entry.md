# N686: without `--entry`, a packet that the first link holds into a pause reads clean

Status: fixed

**Found by.** A developer (a model), with a tester's random chains on the real programs, while fixing N681. The program before that fix does the same.

**How it showed.** A packet was held for 0.9 s while 40 others passed, and came before the traffic went on. Its block was clean. With `--entry` it is a drop.

**Cause.** By reading: without an entry only a run's last packet has a known time, so the aligner never asks whether another was held. The block's bytes
all arrive, and its MAC is right.

**Fix.** `FirstLinkWatch` remembers which runs were short. When a later stretch has a packet too many, and that may have come over 0.4 s after it was sent, the short run's blocks are unknown. A moment's reordering
across a run's end is made good at once. It gives no finding, since a clock step would look the same.

In `random_holds.py`, seeds 1 to 500, held packets that were vouched for went from 15 of 274 to none. No honest link was accused, before or after, and 59% and 60% of their packets were clean. Tagging is random, so it is not run in CI.

**Test.** `tests/bugs/captures/held_into_pause_without_entry.py`.

**Cost.** Without `--entry`, a packet that is 150 ms or more late across the end of a long run can make that run unknown.
