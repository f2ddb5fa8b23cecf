# What the real programs showed of deciding by counts

The core had passed its generator and the simulator. These faults showed only on the real programs. All runs are ours, on a machine that others kept at a load of 40 to 190 on 32 cores.

| Seen | Cause | Rule now |
|---|---|---|
| A removed function read `reroute` | [The verifier's settings were stale](settings-lease.md). | It accuses only within a lease. |
| 1,400 packets counted of 900 (N480) | After a standstill, packets seemed to arrive before they were sent, and were strays too. | While clocks are in doubt, an excused extra packet is not counted. |
| 450 `inject` after a restore (N343) | We took it that an inline tap passes nothing before its chain's first log. It had, for the chain whose VNI this one took. | After a chain that ended unclosed, the next log on that VNI follows another. |
| A traceroute made a pool's block unknown | Behind a NAT its probes are one class, with TTLs from 1 to 4. | Weak and dead TTLs together spoil no class, since that step is no harm. |
| Findings behind a NAT had no name, or the translated one | An injection lists `drop` for 30 s after any gap. And an altered packet was named where it came out. | The first is named as it appeared, the second as the tagger sent it. |
| After a ring lost 46,000 packets, the verifier spent 20 s and skipped its backlog | In each tick the teller looked twice for a twin of every half that only waited to be excused. That was 57% of the profile. | Those are passed over until they are ready. The script's step then took 9 s in all. |
| A stateless NAT was accused under load (N382) | We suspected the order of the witness's two sides. It was the script, whose server closed its port. | |

## A tap's restart

`RestartCost` takes a tap away for 200 ms under the reference mix, and counts the seconds of traffic that are not clean for it, over eight seeds.

| Tagger | Firewall's witness | Other witnesses | Exit |
|---|---|---|---|
| 1.00 | 1.80 | 1.58 | 1.18 |

The aim was 1.4 s, so witnesses miss it. We first had 0.56 for the tagger, since its record did not yet count its packets. About 0.3 s is the gap, 0.45 s the shadow, and the rest is the blocks that those touch. Only the shadow's 400 ms could go, by vouching as soon as 16 packets have come in a row.
That weakens rule 5, and we left it.

## Lossy TCP

`lossy_tcp_hides_forgery.py` loses every hundredth segment of a real upload and alters one. All 61 drops and the one change were told, and no block was unknown.

## The outside check

`tests/live_check` first reported 627 to 1,360 violations a run, none of them a false finding or a false `clean`. Most were its own: it knew nothing of sequels, of strays among copies, or of the ledger's new periods. It found N1440.
[Later runs](bugs/N1563-live-check-violations-untraced.md), on more cores, traced the rest.

- Under its overlapping faults, 10 to 17% of deeds were told only as sequels in three runs, and 2% in the fourth. We think that is the 33 s after a lost core, in which any extra packet may be a late one.
- Its packets carry their number in a trailer. Links' envelopes now cover that, so its repeats are copies only across functions.
- No run was free of violations, since it needs three quiet cores. One whose own links ran late had 132 blocks that it could not match, 4 spells without a verdict and a `false_intact`. That drop was told in the pool's block, and the check had put it in the retry's.

## Not settled

`bench cluster --rate 84000 --chains 134 --servers 20` needs about 14 quiet cores, of which the lab takes 7.5. On 12 busy ones it had 4% timely coverage and no wrong verdict, which says nothing of the 99% aimed at.

`bench cluster --rate 16800 --chains 27 --servers 4 --repeats 0.01`, starved so that links ran seconds late, had 2, 6, 10 and 48 `told_twice` in four runs. Those that we read were all sequels. We followed one: a `drop` on the first link, and then a sequel
`modify or drop` there. It looks like a held packet that came out at last, which has two traces, while the lab's checker allows it one. One run also had a `false_tampered`, a drop of the lab's own injection. They are N1441 and N1442.
