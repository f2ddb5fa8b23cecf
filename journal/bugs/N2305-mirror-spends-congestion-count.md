# N2305: With a mirror behind a declared queue, a third of the queue's own losses read as unexplained drops, which page.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md labels as many missing packets as the queue counted. In 3 of 3 runs, 373 of 1,148, 386 of 1,286 and 436 of 1,219 honest losses had no `congestion`. Nor had the others' sequels.
The first run's incidents were read, and had two `drop` warnings. With no mirror all are labelled (1 run). It is older than f04d657a (1 run).

**Cause.** Each lost packet is missing on two hops, and each of those took one from the queue's count.

**Fix.** They take one between them.

**Test.** `Excuses.N2305_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
