# Rounds and lanes

Figures are simulated (`chainwitness-lab bench channel`, seed 1, reference path). The captures are inputs from
`../shared`. All are from before a chain kept its order, which left room for [far fewer own lanes](chain-order.md#what-it-cost).

## The choice

The starting design gave each flow's block its own MAC, carried by that flow's next block. A DNS query has no next
block, and neither has a call that hangs up, so it added a hand-over of such MACs to the pool.

Rounds were chosen in its place, **before any measurement**. One MAC covers all the blocks of a chain that close
together, and any packet of the chain carries it. That covers one-packet flows and last blocks by construction,
and gives one verdict order a chain. Own lanes were kept because, without evidence, one altered packet spoils its
whole round.

## Measured afterwards

`--own-lanes 0` is rounds alone. Unlimited is the nearest to a MAC for each flow: every flow that can carry its own
does, and rounds cover the rest. A design with no round MAC at all was not built. The starting design's model of
it (not our run) covers 0% of the DNS capture and 18% to 94% of the others.

| Own lanes | 0 | 32 (default) | Unlimited |
|---|---|---|---|
| Coverage, reference mix on 400 chains | 99.64% | 99.64% | 99.64% |
| Packets held, same | 47% | 50% | 56% |
| Packets held, 100 calls on a chain | 20% | 48% | 88% |
| Added delay p99, the mix at 2,000 packets/s | 1.0 ms | 2.8 ms | 2.8 ms |
| Timing alone: untouched blocks that are clean, that mix | 40% | 72% | 72% |
| Timing alone: the same, 100 calls | 2% | 34% | 96% |
| Timing alone: altered blocks that are clean | 0 | 0 | 0 |

"Timing alone" is `--timing-alone --alter 0.001 --firewall-drops 0`: no receipts, no evidence, and one packet in
1,000 altered.

So own lanes add no coverage while evidence can be had, and they hold nearly every packet of a call for up to
3 ms. They do what they were kept for, in proportion to their number. A tenant who values delay over independence
from the taps' evidence should set `own_lanes = 0`. `tag` allows 1,024, since `verify` may be given no evidence at all.

## When a round ends

| Rule tried | Web capture | Teams | Video call | Kept? |
|---|---|---|---|---|
| At least 0.5 s; plans from the last round's rate | 77% | 74% | 90% | |
| After a pause: 50 ms rounds, long holds, no thinning (with the new noise meter and delay prior) | 98% | 86% | 89% | yes |
| Also end a large burst's round at two thirds of the carriers | 98% | 85% | 89% | no |
| Followers recognised across interleaved connections | 98% | 90% | 89% | yes |
| Under 140 packets/s, close every block with every round | 98% | 92% | 91% | yes |
| Spare carriers in bursts too | 98% | 82% | 91% | no |
| Spare carriers only while the last round is the larger | 98% | 89% | 91% | no |

What a bursty chain loses is the last round before each silence, so short rounds win there. Spare carriers did cure
the web capture's rare bad run (worst of 200: 96% against 83%), but cost Teams ten points. That tail remains: about
one log id in a hundred puts the web capture under 94%.

We first meant to close a round soon after a chain fell quiet. That gains nothing: no packet, so no carrier, is lost
by waiting, and a packet that joins the block restarts its 1.5 s. The timer is 1 s, only to leave time for verdicts.

A hundred chains that started together closed their rounds in one tick, and stalled the tagger for 30 ms. Each
log's shortest round now differs by up to 40 ms, and the longest tick is about 1 ms.

## Own lanes that did harm

Transfers that paused got lanes, and nearly all were recalled (322 of 325 on the web capture); a block with a pause
of 60 ms no longer earns one. Four connections of 50,000 packets/s each spoilt one another with their trains (88%
coverage); such flows now stay in the shared lane (100%). One lane in five is still recalled on the mix at 625
packets/s, when a transfer that fed the shared lane ends. Coverage there is 99.96%.

## A miss

The mix should have 95% coverage on every chain of 50 packets/s or more.

| Chain's mean rate | 50 | 70 | 100 |
|---|---|---|---|
| All of 256 chains, 120 s each, seed 2: at first | 92.8% | 99.2% | 99.8% |
| Now | 95.5% | 99.4% | 99.9% |
| The worst of them: at first | 58% | 88% | 89% |
| Now | 71% | 79% | 89% |

With seed 1 at 50 packets/s, the mean went from 93.2% to 95.4% and the worst from 64% to 48%. The worst chain is luck,
probably of whether the round at the end of a large transfer is confirmed. **The target is still missed.**

Between calls such a chain has 17 queries a second and some bursts, and a MAC needs 21 carriers. That is near the floor:
a phase within 2.9 ms under 220 us of noise holds 1.75 bits, and the decoder gets nearly all of them.

| Idea | Result |
|---|---|
| Let carriers count for 1.65 s, not 1.5 | Kept. A slow round ends 1.5 s after its *first* packet, and the last MAC's time ran from the packet before that, so two of 26 carriers came too late. |
| Give the round 7/8 of the forgery odds, not half | Kept: 21.5 carriers became 21.0. With the row above, queries at 15, 20 and 25 a second went from 53%, 90% and 99.0% to 64%, 94% and 99.5%. |
| A MAC that also covers the round before | Not built. By the time it is carried, the earlier round's 2 s are nearly over. It could save stopped flows, whose time runs out before their round's; `--flows chain`, which has none, bounds that gain at 0.9 points. |
| More packets of a burst | Not built. They must keep their order within the same 2.9 ms, so each adds less than the one before. |

The later limit would also delay every `unverifiable` verdict by 0.15 s. So the judge now gives one as soon as a block has
no try left, and waits for the limit only when carriers are still wanted.
