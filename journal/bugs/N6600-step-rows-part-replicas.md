# N6600: replicas with different step rows expired different verdicts

Status: fixed
Class: WRONG

**Found by.** A tester (a model), by reading. No release has it.

**How it showed.** Two replicas applied the same ticks to 300 chains. One had step rows, as an earlier release leaves them; a replica that lagged at the upgrade has other ones. After the same tick, chain 52 had expired on one and not on the other.
So a verdict that was told as expired could come back with a new leader. A tick that runs out of budget also closes no window, so pages could differ for good.

**Cause.** A tick's budget counts the rows that it changes. Once only earlier releases wrote step rows, replicas differed in those, and each erased only its own.

**Fix.** An expiring window erases all eight slots, as in ee3e5331. A freed chain's steps are erased last, where they cost the budget nothing.
ee3e5331 counted those. So a tick that frees such a chain and runs out of budget can still differ, if one replica applied it before the upgrade and another after.

**Tests.** `Steps.N6600_ThatOnlyOneReplicaHasChangeNothingThatATickDoes` and `Steps.N6600_OfAFreedChainCostItsTickNothing`.

**Cost.** Eight erasures for each window that expires, as before.
