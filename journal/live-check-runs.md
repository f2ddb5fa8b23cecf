# Runs of the outside check

[tests/live_check](../tests/live_check/README.md) is a tester's (a model). A reviewer (a model) copied it in, changed it in four ways, and made these runs.

## What was changed

**Which packets a block holds.** Where a flow begins inside a burst, several starts fit its times. The old search looked four blocks ahead, changed one flow at a
time, and tried only flows that began near the pool's block that did not fit, though a wrong start shows anywhere in the flow's life. It now looks at the whole flow, and
tries flows together. A block must still fit exactly. No real run here showed the flaw, so it was provoked in two true records by widening the times: with 1 ms of slack
and the sending dated 20 ms early, the old search failed on 96 and 208 blocks, and the new one on none.

**A reroute onto a stalled link** is a `drop` and then a stray `reroute`, as the manual says. That is now taken, but only both together, and only if the packet waited
there over 0.35 s. Seed 31004 has one.

**Address filters** follow F90: a finding of the pool or the strays that names no connection matches every address. The match must still be exact.

**`shown_unsaved`** dates an open-ended record by its own end, and no longer by its packets' leaving, for which it does not wait. This was changed after the ten runs began.

`--plant` catches all of its 36 plants, and two new ones: a prompt reroute told as a drop and a stray, and a busy pool's block with one packet too many.

## The ten runs

Each had 90 s of traffic, 31 to 36 overlapping faults and 1,196 to 1,633 tamperings, on three cores of a busy machine. The programs changed between them, and again afterwards.
**Three runs broke promise 4, so the aim of ten with nothing under promises 2, 3 and 4 is not met.** None had a false clean or intact block, or a skipped one.

| Seed | `--attach` | Commit | Under promises 2, 3 and 4 | Otherwise |
|---|---|---|---|---|
| 31201 | mixed | `7bbf664` | 1 `unknown_without_cause` ([N311](bugs/N311-excuse-rolls-along-keepalives.md)) | 7 wrong findings or counts went unjudged, as its own links ran up to 1.5 s late |
| 31202 | inline | `7bbf664` | Nothing | 6,876 `packet_held_by_live_tap`; those looked at waited 0.11 s behind a paused witness's backlog |
| 31203 | vxlan | `7bbf664` | Nothing | 2 `shown_unsaved`, the checker's: both were shown before the power cut |
| 31204 | plain | `b89934c` | 5 `tampering_unnamed` and 8 `unknown_without_cause` ([N312](bugs/N312-overflow-and-failover-excuse-injections.md)); 1 `false_tampered` ([N313](bugs/N313-keepalive-accused-after-two-restarts.md)) | |
| 31205 | mixed | `b89934c` | Nothing | |
| 31206 | inline | `6008b7e` | Nothing | |
| 31207 | vxlan | `6008b7e` | 1 `unknown_without_cause` (N311) | |
| 31208 | plain | `11d50d3` | Nothing | |
| 31209 | mixed | `11d50d3` | Nothing | |
| 31210 | vxlan | `11d50d3` | Nothing | |

Every run also had 24 to 50 `late_in_steady_state_on_a_slow_path` (K89).

## With clock steps, retention and a NAT

These ran at `78572f1`, with `--load 0.5`, on four cores that another cluster shared. The steps were of -60 s to an hour, at every node but the taggers.

| Seed | Flags | Result, besides K89 |
|---|---|---|
| 1 | `--attach mixed --faults all clocks --retention 30 --nat` | 55 faults and 3,209 erased verdicts. 1 `false_clean` ([N540](bugs/N540-unlogged-copy-hides-a-drop.md)). 1 `policy_count_wrong`, the checker's: two copies were in a slow firewall at once. |
| 2 | The same with `--attach vxlan` | 54 faults. 149 violations from one flood ([N541](bugs/N541-flood-costs-a-bulky-chain.md)). 17 findings beside a restart or a change named the connection as the NAT had made it, which is [N543](bugs/N543-finding-names-translated-connection.md). |
| 2 | `--attach vxlan --faults flood_tap --nat` | N541 again |
| 2 | The same without `--nat` | No N541. 9 blocks and 7 packets did not fit by their times, before any fault, while the harness's links ran up to 139 ms late. Not traced. |

Nothing was erased too soon or untold.

## Earlier runs

The first four used the tester's checker as it came, on a build of about `28e86de`.

| Seed | Flags | Under promises 2, 3 and 4 | Otherwise, besides K89 |
|---|---|---|---|
| 31000 | `--faults none --repeats none --seconds 30 --plant` | Nothing | 3 `late_in_steady_state` (K88) |
| 31001 | `--attach mixed` | Nothing | 20 wrong filters, which were F90's new rule |
| 31002 | `--attach inline` | Nothing | 3 `late_in_steady_state` |
| 31003 | `--attach vxlan` | 1 `false_tampered` ([N310](bugs/N310-slow-copy-across-a-replay.md)) | |
| 31004 | `--attach inline --density 3`, with only pauses | 1 `told_twice`, which was the reroute above | 732 `packet_lost_by_live_tap`; those looked at met a waking tap's backlog |

## The lab's `faults`, with its stricter checker

| Flags | Result |
|---|---|
| `--seed 31101 --seconds 70 --overlap --attach inline --tamper 0.005` | 83 faults and 1,320 deeds; no violation |
| `--seed 31102`, the same with `--attach kernel` | 78 faults and 1,432 deeds; six violations, all the checker's (K108). Not repeated after its mends. |
| `--seed 31103`, as in K87 | 21 faults and 471 deeds, all told; no violation |
