# Trying the ledger's dates, joins and slices

A tester (a model) that wrote none of them had half an hour on four shared cores. Each story mixed lost or harmed packets, faults and changes of settings. The drivers were variants of the project's tests, and are not kept.

| What was tried | Size | Result |
|---|---|---|
| Simulated: a tap stands still or sleeps while it is cut off or no verifier runs, with up to three handoffs, restarts of other taps, a ledger outage and a new key | 400 stories | One accused an honest link: [N4660](bugs/N4660-sleep-forgotten-at-a-handoff.md) |
| The same after its fix | 2,500 | None did. All 163 with no standstill, sleep or tap's restart told their drops. |
| Simulated: all taps stand still together, and the ledger has an election | 1 | An honest function is accused: [N4663](bugs/N4663-one-machine-bears-itself-out.md). With no standstill the drops are told. |
| `NetworkFaults` at 2,500 to 12,000 packets/s, with four acts within 120 ms: instances, selectors and mirrors | 55 seeds | No wrong verdict |
| The same with a way back, and no harm to taps | 15 seeds | No wrong verdict, and all 136 deeds told |
| `Rig` at 3,000 to 25,000 packets/s: NAT, resets, 1% copies, reordering and unlogged packets, with new keys, handoffs, restarts and cuts in pairs | 28 seeds, 2,623 deeds | No wrong verdict. 101 deeds were excused by a tap's trouble. |
| `simulate` from 94660000000 and 94670000000 | 1,000 seeds | No wrong answer. Five failed by the simulator's own fault: [N4662](bugs/N4662-flagged-frame-seen-out-of-order.md). |
| Real programs, kernel taps, all four kinds of deed and new keys: the ledger's leader and the verifier killed together; both paused; both killed as an instance joins | 1 run each, 579 deeds | Each deed had a finding, and no other packet had. No clock was doubted. In the join one `modify` was counted as an `inject`. |
| Real programs: a lost follower during a move (P25) | 6 clusters | Every drop told |
| `bench failover --runs kill,move --flows 100000 --rate 200000 --seconds 16 --disturb-after 8` | Seeds 3, 4 and 5 | No untrue chain, and nothing skipped, repeated or changed. Up to 98 verdicts were `marginal` ([N4661](bugs/N4661-replay-forgets-the-paths-model.md)), so it exited 1. A last run of seed 3 had no difference at all. |

The first guess about N4662 was a change of the frame's address, and the second a fault of the witness. Both were wrong.

Not tried: a real machine's pause or suspend, a NAT together with a way back, busy chains with a way back and harmed taps (that run timed out), and `bench failover` at its full size.
