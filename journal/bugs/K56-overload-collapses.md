# K56: an overloaded server loses nearly all its coverage, not only the excess

Status: open

**Found by.** The project's own benchmarks.

**How it showed.** At 1.6 million packets/s inline, coverage was 2 to 6% (the figures of `../shared/known-bugs.md`, not our runs).

**Cause.** A limit of capacity. [performance.md](../../docs/performance.md) has the runs.

**Fix.** None. This round does no speed work, and its request keeps this as a known issue.

**Test.** None, since no test may check speed. `chainwitness-lab bench` shows it.

**Cost.** None.
