# K56: an overloaded server loses nearly all its coverage, not only the excess

Status: open
Class: LATE

**Found by.** The project's own benchmarks.

**How it showed.** At 1.6 million packets/s inline, coverage was 2 to 6% (the figures of `../shared/known-bugs.md`, not our runs).

**Cause.** A limit of capacity. [performance.md](../../docs/performance.md) has the runs.

**Fix.** In part: [whole chains are shed](../shedding.md). That kept 27 and 48% at twice the load where the verifier was short of time, and 2% or less where the taps alone filled the core.

**Test.** `Shedding.K56_*` check the rule on a model. None can show what is left in CI. It is a share of timely coverage, which `chainwitness-lab bench overload` measures on three or more quiet cores. On shared cores
the lab's own jitter left 4% [with no overload at all](../shedding.md#the-second-attempt), so such a test would fail whether or not the bug stood.

**Cost.** None.

**Since then,** [the server leaves its verifier time](../overloaded-server.md), and covers 10 to 37% of twice its load. A lone chain of that size got nearly nothing.

A [second cut on top of the first](../overloaded-server.md#one-cut) is mended (`ShedRing.K56_*`). 40% is still missed.

**Worse since [N5250's fix](N5250-junk-blinds-taps-before-its-link.md).** Taps now shed apart, and the server covers 3 to 5% and recovers in 12 s. [The runs and the floor](../packets-that-some-taps-log.md#on-an-overloaded-server).

**With [shed shares](../shedding-shares.md)** it covers 6 to 12% of a minute, and recovers in 3 to 5 s. A lone chain now keeps its part, on a model. `ShedShares.Open_K56_*` shows one cause of what is left.
