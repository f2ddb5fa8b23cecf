# K19: when tampering meets full rings, findings may name untouched packets, or have the wrong kind, count or block

Status: fixed

**Found by.** The closing fault check of `9bb1a7a`: 13 such findings in four runs (not our runs).

**How it showed.** With `faults --seed 77208 --seconds 70 --rate 40000 --chains 80 --servers 4 --only everything_pause --tamper 0.002`.

**Cause.** Not traced. It still shows, now that the checker takes the tagger's records (K6). Four cores fill the rings with `faults --seed 77208 --seconds 50 --rate 30000 --traffic bulk --chains 8 --servers 2
--only everything_pause --tamper 0.002`. Three such runs, with about 10,000 deeds in all, gave one stray `modify` that the checker could not match to a deed, and three injections that it found neither told nor excused.
About 3% of the deeds had no finding in a block that was `tampered` for others, probably because a lapse excused them. The checker keeps no record by which to trace any of these (K108).
One run of the outside check, with taps of all kinds, also had one `inject` too many near an overflow.

**Traced** in part by a reviewer (a model). One of six runs of K30's command had a `modify` that named an untouched call. The firewall's witness had missed 0.9 s, and the tagger the 0.2 s after it.
The first link dropped another connection's packet in the witness's lapse. That packet took an excuse, so one of the call's, which the firewall had blocked unseen, went without. Alone it is a `drop` that names no
connection, which is right. But it was paired with a packet of the call that had passed the tagger unlogged, and a `modify` always names its connection. Of 1,596 played stories of that shape, 276 name an untouched one, and none without the drop.

The four-core command above still gave 11 `finding_missed`, the eight shown all injections, and one `wrong_finding`. With seed 77209 it gave two, and
28 `block_skipped`. Those shown were of one train, which left 0.5 ms after the end of a record of the tagger's overflow. None of these was traced.

**Fix,** of the wrong name. A `modify` names no connection if the tap above passed packets unlogged until its other half came, and another connection's packet took an excuse that this one could have had.
The first try looked only at the lapses of the missing packet's own time. Of 1,800 played stories, 672 named an untouched connection before it, and 318 with it. Excuses can be handed along a row of lapses, so it now
looks at all that a `drop` would, and none does. Nor does any of 5,400 with an injection, or a later drop, as the deed. 2,000 fresh seeds of the simulator pass before and after, and name as many deeds. It was not tried on the real programs.

Since the verifier decides by counts, that drop reads `drop` first. The verifier and the checker that gave the other violations have both been replaced: see [deciding-by-counts.md](../deciding-by-counts.md) and
[true-fates.md](../true-fates.md), which traces such skipped blocks to the lab's early stamps. We then ran each command above once, on a machine with a load of about 100:

| Command | Deeds | Told | Excused by a tap's trouble | Violations |
|---|---|---|---|---|
| Four cores, seed 77208 | 3,400 | 2,743 | 657 | 0 |
| Four cores, seed 77209 | 3,473 | 2,923 | 550 | 0 |
| The first report's, on eight cores | 7,402 | 5,839 | 1,563 | 0 |

**Test.** `FullRings.ADropBesideTwoLapsesNamesNoUntouchedConnection`, and `AChangeBesideTwoLapsesThatExcusedNoOtherConnectionIsNamed` for the opposite deed. `K19_ADropBesideTwoLapsesIsLikeliestADrop` shows the kind.

**Cost.** A true `modify` beside two such lapses may name no connection, and its range may be wider.
