# N6605: one read called an idle chain behind, with no fault staged

Status: open
Class: LATE

**Found by.** A tester (a model), in [a live run](../trying-deferred-saves.md) with seed 6602, as `idle_shown_as_behind`.

**How it showed.** 4.4 s into the run, one plain read said `behind: true` with no age. The other 232 steady reads did not, nor did 542 in a second run of that seed.

**Cause.** Not traced. A guess: leaders are spread every 5 s, and a new leader knows no age until its first report.

**Test.** None. It did not come again, and the run's logs were not kept.
