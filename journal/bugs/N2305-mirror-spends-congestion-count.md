# N2305: With a mirror behind a declared queue, a third of the queue's own losses read as unexplained drops, which page.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md labels as many missing packets as the queue counted. In 3 of 3 runs, 373 of 1,148, 386 of 1,286 and 436 of 1,219 honest losses had no `congestion`. Nor had the others' sequels.
The first run's incidents were read, and had two `drop` warnings. With no mirror all are labelled (1 run). It is older than f04d657a (1 run).

**Cause.** Only read. `Attribution::add` takes one of the queue's count for the link's finding, and another for the mirror's, though it is the same packet.

**Test.** `tests/finds/networks/mirror_spends_congestion_count.py`, which is expected to fail.
