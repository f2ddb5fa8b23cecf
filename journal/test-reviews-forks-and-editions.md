# Review of the tests that changed with forks, editions and deferred saves

By a second model, which wrote none of them. It read every change since eba5e3e6 to an existing test, to the lab's checker and to the simulator's audit, and some earlier ones that nobody had checked. It ran only those that it changed.

## Weaker

| Test | Judgement |
|---|---|
| The simulator's coverage, without the traffic's last 2 s | Accepted: no packet follows those rounds to carry their MACs, and the calm's own check still covers them. But it left out every verdict that *ended* then, however long. **Put back in part:** it now leaves out only those that begin then, and all ten seeds pass. |
| The simulator's audit, for [N6300](bugs/N6300-doubted-backlog-outlasts-the-audit.md) | Accepted, since it is the proved limit N3381, needs true restarts of all taps but one, and ends with the calm. It is wider than that limit: it does not ask whether the ledger lost its leader, and takes the gap's end from the verdicts under test. So it would not notice a gap that is too long. |
| `BothWaysGatesTest.P9_*`, with eight tries | **It hides a bug.** With one try it failed 5 of 26 runs at `tx` on busy cores. The tries stay, since it would fail CI at random, and the bug is filed as [N6553](bugs/N6553-moving-connections-are-overtaken.md), with a test of its own. |
| `N2323_OneThatComesLater*`, with a policer of 1 packet for 4 | Narrower, and accepted, since a settled chain's holds no longer overflow the old one. The bounds are the same. But no test now has a late policer that shorter holds can satisfy. |
| `Steps.*`, now `Heads.*` | Rows are compared after one turn in eight, not each, since a replica now saves seldom. Accepted: a difference would last until then. |

## As strict, or stricter

| Test | Why |
|---|---|
| The checker, for [N6101](bugs/N6101-checker-ends-a-run-early.md) | It only waits longer before it ends a run. The count of packets is judged as before, and a verdict that never comes still ends the wait. |
| The lab's belt, for [N6100](bugs/N6100-labs-source-overtakes-itself.md) | The check of order is untouched. The source no longer changes CPU while its own batch is in a backlog, but still does while frames are held, which is the tagger's part. A stall also delays the source, by up to 2 s. |
| `slow_down()`'s cap | Other callers get 2.1 s for each filter, which they never reach. N1686's test stalls for 200 ms, four times the old limit, and now demands order. It passes idly if its second packet misses the stall, where it used to skip. |
| `H414_N2320_*`, `N1480_*`, `PortGatesTest`, `N5401_*`, `N5700_*`, `N5702_*`, `K93_*` | Stricter: fewer skips, no excused distrust, or an expected failure that is now a demand. `N5401_*` waits for the tap's next look, and has a second case. |
| `WatchedPumpTest`, for N5250 | The counts are as exact. It sheds by a call and no longer by an order, since an order alone now sheds nothing, which `N5250_*` demands without the old condition. `OrdersCannotKeepAChainShed` replaces the test of an order's end, in simulated time. No test now takes an order through a real pump to a shed chain. |
| `ShedOrders.*` | The old assertions stand, and hops now take time. Which taps obey is the fixture's choice, so its `N5250_*` check the verifier alone. |
| `Switched.*` | The same cases, by the core's names. `N4723_*` has four for two. |
| one_machine_test.cc | N5200's expected failure became a demand. N5450's pins the answer of a limit whose proof was reviewed. |
| played_ring.h | It follows the program's new rule for spills. `TwoCpusThatSpill*` checks the real one. |
| `WaitsForWordWhenAFloodBegins` | The plan must now grow only after a report, as was decided. It gained a bound on what is held before that. |
| N5800's wait | Only that fault's request waits the gateway's documented 6 s more. No limit on verdicts moved. |
| `watch_holds` | It watches all queues, since a spell may take any. The surges and their checks are the same. |
| `ports_forward` | It waits for Linux's bridges before a chain is applied, and excuses nothing afterwards. |
| `ovn.sh` | Stricter, but `ping -c 30 -w 20` sends until it has 30 answers. So it does not show that none is lost. |
| `TheArchiveRunsFromAnEmptyRoot` | One reload, and nothing of unknown contents from then on. |
| `K56_OneCut*`, crashes_test.cc | The same ten sizes. The second now waits for all replicas to be level, not two. |
| `MoreSpellsAtOnce*` | It still demands more queues than a tagger starts with. |
| `trial.cc`, `Storm::check_saved`, `ListMachine`, `SupervisorTest` | Stricter: briefs with routes, an exact command, deferred writes, and a reload's outcome. |
| `Limits.AStoreWithAMissingStep*`, the ledger's fixture and fuzzer, `PullCodec`, `SleepingTagger`, `CoarseTransit`, `HomelessFindings` | Only their set-up changed. |
