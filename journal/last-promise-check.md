# The outside check of the promises

A model that wrote none of the product listed the promises, and recorded what clients sent and read while nodes failed under load. [promises.md](../lab/promises.md) says which record checks each, and which none does.
All runs are of b074d3e6, on a shared machine of 32 cores. [The check of 1b44f9ba](#again-at-1b44f9ba) is below.

No record has a false clean, a false finding, a skipped or repeated block, a lost or changed verdict, changed bytes, stale data shown as current, or a read of another tenant. Only one of six is free of violations.

Each run of `tests/live_check` had 90 s of traffic: about 520,000 packets, 1,300 to 2,100 deeds and 33 to 45 overlapping faults.

| `--attach`, `--seed` | Cores; the machine's load | Violations | What we make of them |
|---|---|---|---|
| vxlan 22 | 3; about 35 to 45 | None | |
| mixed 24 | The same | 22 `packet_held_by_live_tap` | One wait of 0.1 s at an inline witness. The check's own links ran late too, so we take it for starvation. |
| plain 23, with one tagger at `rx` again | The same | 6 late, at 2.0 to 2.5 s; 1 unknown without cause; 1 policy count | [K88](bugs/K88-stall-puts-quiet-chain-behind.md). The other two lie within 3 s of the end of a restart that took the taps 2.4 s, where the check allows 1 s. |
| inline 21 | The same | 13,289 held packets, 18 unknown without cause, 14 deeds unnamed, 6 policy counts, 2 `age_understated`, 1 late | Starved: verdicts trailed by up to 57 s, and five chains logged that they skipped their backlogs, which the check takes for no excuse. The ages are [N1951](bugs/N1951-age-short-by-milliseconds.md). |
| inline 21, to test that reading | 5; 12 at the start | 1 `tampering_uncounted` | The rest did not come back, and no verdict trailed by over 16 s. [N1952](bugs/N1952-live-check-and-keepalives.md) |
| inline 31, with clock steps | The same | 71 held packets; 1 policy count | The first are not traced. The second is N1952. |

`tests/pilot/scenarios/everything.sh` passed both times. The first try of `tests/push/push_check.py` did not start, since we had not unpacked rsyslog. With it, the check passed.

Every command of the tutorial, and `make demo`, gave what the page says in a fresh clone, with programs that were already built. `make test` was not run.

## Again, at 1b44f9ba

Another model, which wrote none of the product, repeated the check in 25 minutes, on five cores of a busy machine. It used `tests/live_check`, and [earlier testers' loads and checkers](promise-check-after-27175e74.md#method), which are not kept in the project.
Each seed with a violation was also run on 73ce32a2. **Later commits were not run.**

It found two bugs. [N3460](bugs/N3460-lost-selector-excuses-forgeries.md) is a regression against 73ce32a2, and so is one case of [N3461](bugs/N3461-key-then-path-uncounts-injections.md).

| Promise | Result |
|---|---|
| 1, 8. Packets leave unchanged, and flow while nodes fail | Held, with taps in the kernel |
| 2, 7. One verdict a block, also across moves | Held |
| 3. No harmed packet is clean or intact, and nothing is clean without its timing | Held |
| 4. Honest traffic gets no finding | Held. See the random histories for a NAT that also forges. |
| 4. Each deed is told, and counted once, unless a tap's trouble explains it | **Broke:** N3460, N3461, and the single cases below |
| 5. What was shown is never lost or changed | Held, also across power cuts and old, empty and corrupt disks |
| 6. In order, and never stale as current | Held |
| 6. Within 2 s, and an idle chain is not behind | **Broke** a few times in the live check, as on 73ce32a2 |
| 9. A tenant reads only its own chains | Held |

**Not checked:** inline taps, floods and full rings, one tenant's delay of another, a stolen server (promise 10), restores, upgrades, retention, capture files, steps of a tap's clock, and the brief's scale and figures.

### Under load

Seeds 71 to 75 ran 18 nodes and eight chains. Seeds 71 to 74 are judged by the checker that knows their kinds of fault. It caught 18 of 19 planted errors, and the other plant has a name that it no longer uses.
That one is for a lost packet, so we counted those apart: there were none.

| Seed | Faults | Packets, deeds | Reports | On 73ce32a2 |
|---|---|---|---|---|
| 71 | Witnesses reloaded, paused and crashing in a loop; ledger disks; changes | 61,904; 957 | The status called a dead ledger node up 5 times | The same, and 2 findings with no connection |
| 72 | Ledger outages, partitions, verifiers, gateways, servers rebooted; changes | 61,394; 954 | 3 findings with no connection | The same |
| 73 | Gateways' clocks, witnesses, a drain; changes | 50,916; 765 | 5 findings with no connection | 7 |
| 74 | Ledger outages, lossy links, a gateway's old disk; changes | 61,842; 957 | None | Not run |
| 75 | 114 events: every role, keys, tuning, permissions, instances, removals | 181,097; 669 | 3 findings with no connection. 6 verdicts blind for longer than the checker allows: 2 after an instance joined, and 4 after a tagger's empty disk met a ledger outage. | 3; the 2, and that tagger was blind for 0.3 s less; 1 injection untold |
| `live_check --attach vxlan --seed 81` | 31, overlapping | 517,256; 1,468 | 3 late, at up to 2.07 s; 1 idle chain behind at the start; 1 added copy uncounted beside a power cut; 1 block blind 5 s after filters were removed | 5 late, 2 idle, and the same copy and block |
| The same again | The same | The same | None | |

None of these was traced. An aimed run of the empty disk left the tagger blind for 3.0, 14.6 and 3.0 s after the ledger's return, and on 73ce32a2 for 1.8, 14.5 and 2.9 s.

### Random histories

Seeds 901 to 905 each gave six chains up to four changes of keys, permissions and paths, with up to two faults. Seed 901 ran again with no fault. Every run was made on both commits, and no harmed packet was vouched for.

| Seed | Faults | Worse than 73ce32a2 | On both |
|---|---|---|---|
| 901 | A verifier paused, a witness killed; then none | N3460 and N3461 on one chain, both times | |
| 902 | A verifier killed | 13 forgeries untold, as in N3460 | |
| 903 | None | 19 forgeries untold at a NAT that lost `may_drop`, as chains.md admits | A NAT's forgery and a packet that it blocked read as one `modify` |
| 904 | Witnesses killed and paused | One finding with no connection | One late packet counted twice, across a NAT's end and a crash |
| 905 | A witness killed | 15 forgeries untold after a narrower `may_drop` and a key; one more such `modify`; 2 honest packets doubted beside the crash | Such a `modify` |

### The newest fixes

| Fix | Runs | Result |
|---|---|---|
| N3400, N3401 | Ten sequences of `drop` selectors, with held, blocked and forged packets: twice with no fault, once with the exit paused for 37 s, once with verifiers killed | No held packet was accused, where 73ce32a2 accused 30. All forgeries were told in eight sequences, and none in two: N3460. |
| N3400 | Eleven more sequences, twice | N3460 in six. One hid forgeries on both commits, as chains.md admits. |
| N3402 | Eight chains whose path changed and changed back, with the exit cut off for 12 s, and paused for 25 s. A function added and taken out during a cut. | No finding, in one run each |
| N2881 | 60 to 150 changes or keys on each of four chains: with no fault, and for 38 s with all verifiers dead, a witness cut off, the tagger paused or the exit paused | All 1,320 deeds were told in each run. With dead verifiers 73ce32a2 told 575. Changes past 128 were refused, and taken again within about a minute. |
| | Ten orders of keys and paths after one drop, twice | N3461 in six, and in four on 73ce32a2 |

The entries of N3460 and N3461 give the runs of their scripts.
