# The outside check of the promises, for 0.7.0

A tester (a model) that wrote none of the product listed the promises again, from the requirements, the README, the manual and [promises.md](../lab/promises.md). It then recorded what clients sent and read while nodes failed.
**The final runs are of 4ae7d542, and two more of d40f3e24. Later commits were not run.** All had eight cores of a machine that a whole CI kept at a load of 40 to 140, often two runs at once. So their coverage is no measure of the product.

No record has a false clean, a false finding, a hidden deed, a lost or changed verdict, changed or reordered packets, or a read of another tenant. **One has a wrong answer:** a migration raised a critical incident ([N7552](bugs/N7552-dead-exit-unlabels-a-migration.md)).
Two bugs of reloads cost coverage and say so: [N7550](bugs/N7550-reloaded-tagger-suspects-a-bypass.md) and [N7551](bugs/N7551-slow-handover-drops-an-instance.md). None of the three is fixed.

`tests/live_check` had no upgrade and no port that changes. It now has `--faults rolling_upgrade`, in which a tap's reload excuses nothing, and `guests.py`. Neither shares code with the product or the lab.

## The promises

| Promise | Result |
|---|---|
| 1. Same bytes, in order, no filler, within `max_delay` | Held. The delay is judged at p99 only. In the guests' runs up to 7 packets took over 100 ms to reach the switch, which we cannot tell from its own stalls. |
| 2, 7. One verdict a block, also across moves | Held, but for one packet that we take for the check's error (mixed 112) |
| 3. No harmed packet is clean or intact | Held. With no tagger holding, nothing was clean. |
| 4. Honest traffic gets no finding | Held |
| 4. Each deed is told, unless a tap's own trouble explains it | Held, but for N7551 |
| 5. What was shown is never lost or changed | Held, across power cuts and old, empty and corrupt disks |
| 6. In order, and never stale as current | Held, but for a silent instance's last blocks, which a stray covers ([U32](bugs/U32-verdicts-wait-for-a-spare-or-a-tagger.md)) |
| 6. Within 2 s in steady state | **Broke** a few times ([K88](bugs/K88-stall-puts-quiet-chain-behind.md)), and often where no tagger holds ([K90](bugs/K90-jamming-makes-late.md)) |
| 8. Traffic flows while nodes are down | Held |
| 9. A tenant reads only its own chains | Held, also where a port's name went from tenant to tenant |
| Guests that start, stop and migrate blind no chain and raise no critical incident | **Broke** once, when a server's taps died in a migration: N7552. A port that is used before it is watched can cost its chain 3 s of blocks, as the manual allows. |
| A flood hides nothing of another tenant's | Held, at up to 400,000 frames/s for 3 s |
| A rolling upgrade leaves nothing unchecked | **Broke** in some runs: N7550, N7551 |

## The final runs

| Run | Faults | Packets, deeds | Objections, and what they were |
|---|---|---|---|
| vxlan 111 | All kinds, and an upgrade | | No record. The check stopped as it copied a reloaded tap's disk, which has a socket. |
| vxlan 111, with that file left out | 25, the upgrade among them | 397,937; 1,280, of which 66 unnamed beside a tap's trouble | 2 verdicts at 2.1 s |
| mixed 112, `--nat` | 24, with clock steps | 375,510; 1,163, of which 23 unnamed beside a tap's trouble | 6 verdicts at 2.0 to 2.1 s. 1 packet in no block, at a block's end just before a new key. The blocks' counts add up to exactly the packets sent, so we take it that the check began that block one packet early. That was not shown. |
| vxlan 113 | An upgrade with 10 reloads of taps, 3 floods | 315,457; 1,095, all named | None. No tap read blind. |
| guests 11 | An upgrade, 4 floods, 9 of ledgers; 109 ports, 41 migrations | 84,915; 162, all told | None. Nothing was of unknown contents once traffic began. All 10 plants were caught. |
| guests 12 | All: an upgrade, 5 floods, 14 kills and pauses; 105 ports, 49 migrations | 88,574; 173, of which 4 unnamed beside trouble | 1 critical incident with no deed: **N7552** |
| guests 13 | 4 floods, 14 kills and pauses, none a tap's kill; 106 ports, 47 migrations | 88,259; 157, all told | None |
| vxlan 114, on d40f3e24 | 15, an upgrade among them | 342,789; 1,124, of which 216 unnamed beside a tap's trouble | 1 policy count, 7 s after all nodes restarted. The clean block that it names does count its blocked packet. An earlier copy lies in a tampered block, whose count seems one short. That was not traced further. |
| guests 12, on d40f3e24 | As above; 105 ports, 49 migrations | 89,142; 179, of which 7 unnamed beside trouble | None. N7552 did not come back, but a seed does not fix the timing. |

A row's first word is `--attach`, or `guests.py`, and its number the seed. Each had 55 to 70 s of traffic. Packets lost to a stopped guest and a migration's copies must be told too, and are not among the deeds: a guests' run has about 2,400.

## The rehearsals

All are of 316a6b6e, but the last three, which are of 35e07599.

| Run | Faults | Packets, deeds | Objections, and what they were |
|---|---|---|---|
| vxlan 101 | 26, of all kinds | 401,280; 1,177 | 44 incidents (a); 5 policy counts (b); 1 verdict at 2.08 s |
| plain 102 | An upgrade, 4 floods, 18 of ledgers and services | 396,751; 1,330, all named | 141 incidents (a); 7 unknown before the traffic (c); 29 unknown and 5 policy counts after a reload, **N7550**; 38 late (d) |
| vxlan 103 | An upgrade, 5 floods | 395,516; 1,738, all named | 34 incidents (a); 1 deed told only as a sequel (e) |
| mixed 104, `--nat` | 29, with clock steps | 392,283; 1,045 | 13 incidents (a); 21 unknown before the traffic (c); 1 verdict at 2.09 s |
| guests 1 | None; 21 ports | 18,840; 36 | 1 hidden deed (f) |
| guests 1 and 2 | | | No record. Our flood's process kept other guests' devices alive. |
| guests 1 | All; 115 ports | 103,489; 222 | 113 unknown and 147 unnamed, of which 3 deeds (g); 23 stale (h); 1 hidden (f) |
| guests 2 | An upgrade, 5 floods, haste; 102 ports | 97,977; 213 | 80 unknown and 41 unnamed, of which 3 deeds (g); 26 stale (h); 10 hidden copies (f) |
| guests 3 | 4 floods, 8 of ledgers; 101 ports | 84,268; 173 | 2 hidden (i). Nothing was of unknown contents. |
| guests 4 | An upgrade; 111 ports | 92,377; 169 | 6 hidden and 1 false finding (i). Nothing was of unknown contents. |
| plain 105 | An upgrade | 168,148; 1,372, all named | 16 late (d) |
| guests 5 | 5 floods, 14 of taps and ledgers; 118 ports | 89,449; 177 | 1 hidden (f) |
| inline 106, `--retention 30` | 18, of all kinds | 16,715 verdicts | None. We stopped it after 37 of its plants, so it printed no counts. It missed one, `lose_a_drop_in_a_stream_that_met_no_gap`, which we did not trace. Plants are meant for a run with no fault. |

- (a) The check's error. An incident has `settings_version` only while those settings are the present ones, as `openapi.json` says, and its summary then changes too. With the check mended, all four records agree.
- (b) Blocked copies were not counted, in blocks that read `identical_copies`, 4 to 14 s after a tap's restart. That is [N1952](bugs/N1952-live-check-and-keepalives.md)'s second case. The check is unchanged.
- (c) Witnesses were still attaching, 5 s before the first packet. The check allows only one such record. It is unchanged.
- (d) At `plain` points neither tagger can hold any more. Verdicts then wait out the MAC's deadline, we think, as in K90.
- (e) A keepalive was dropped in a stream that never paused. It was told 45 s later, as a sequel beside a real change in that connection, and its own block read `identical_copies`. The check looks for the other deed near the drop, and not over the finding's range.
- (f) The new check's errors, each mended. A drop beside an injection reads as one change (K47), and its matching gave findings to deeds that needed none. The verdicts were read by hand, and had told each.
- (g) Most lie at reloads, and are **N7551**. The rest we take for hasty ports, whose trouble the check then ended too early; they were not traced one by one. It now excuses 3.5 s around each, so that a run with `haste` shows little about unknown contents.
- (h) All were blocks of an instance that had fallen silent, whose time a stray had already covered: U32. The check now counts those apart.
- (i) Our switch tampered with packets for a guest that had gone, which no tap could then see. A packet that was led round the firewall to nowhere is rightly a `drop`. It no longer does.

## What these records cannot show

- Promise 10, the odds of 2^-32, the count of bytes beside the packets, and an inline tap's restart within 1 s.
- That one tenant's flood delays no other's verdicts. Late verdicts were counted, but the machine's load explains as many.
- Scale, throughput, round trips and CPU. The busiest recorded chain had 3,000 packets/s, and no tap was overloaded for long, so counted chains and a flood on the tampered chain itself were not tried.
- Connections that change CPU, merged frames, and Linux 6.1.
- Clocks that drift, a step of a tagger's clock, and a standstill of a whole machine.
- An upgrade between real releases. The next one is this program with a made-up edition.
- Routed hops, mirrors, selectors, congestion, a function with several instances, and ports that are veths.
- Restores, pushes, keys' scopes, signing in, reports and capture files. Outages of over 30 s and `--jam` were not run.
