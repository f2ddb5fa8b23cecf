# N3402: If a `drop` for some packets is granted and withdrawn while the exit is cut off or paused, a second of honest packets reads `inject`.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 8ab716aa, first in a random run.

**How it showed.** chains.md says that "each log is judged by the settings of its time". The exit was cut off for 12 s. The first of two functions got `drop tcp`, and lost it 5 s later. No packet was harmed.
The 16 to 19 packets of the second after the first change were told as injected on `ids>exit` (2 runs of 2 with a cut, and 3 of 3 with pauses of 12 to 42 s). 73ce32a2 and 518afbab have it too (1 run each).
There was no finding without the second change, with a new key in its place, with a `select` that came and went, or in a chain of one function.

**Cause.** Only read, and not certain. The permission adds a leg, so the second function's points have other numbers under version 2, and their old ones again under version 3.
The feed of version 1 then takes the start of version 3's log for its `succeeded_at`, and `ChainFeeds::ended_at` calls the old log complete until then. The gap of `outdate` begins only a second after the change.
Adding a function and taking it out again did the same on f1f4fb41 (1 run), which fits that.

**Test.** `tests/finds/history/two_paths_accuse_link_to_late_exit.py`, which is expected to fail.
