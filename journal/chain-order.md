# Keeping a chain in order

Simulated figures are from `chainwitness-lab bench channel`, seed 1, 3 ms of `max_delay`, cold start included. Live ones are
from `bench cluster --servers 1` on 4 cores of a shared, busy VM. "Trains" is the design of commit 558fbad and of both releases.

## The problem

With the timing removed, nothing should be clean. But a carrier held back only its own connection, so other packets passed
it, and its place among them told how long it had waited. These are the clean blocks of `chainwitness-lab capture --rate R`,
tagged, given new times in the tagger's order, and verified with `--entry`:

| Packets/s | Trains: as tagged | The input's times | Even spacing | Now: as tagged | Either |
|---|---|---|---|---|---|
| 1,000 | 191 | 0 | 0 | 195 | 0 |
| 3,000 | 147 | **7** | 0 | 148 | 0 |
| 20,000 | 180 | **180** | 0 | 176 | 0 |
| 50,000 | 712 | **712** | **321** | 415 (*) | 0 |
| 500,000 | 7,179 | **7,179** | **7,179** | 7,278 | 0 |

(*) The file ends near a round's end. Over six more runs each design gave about 415 or about 710.

No decoder can mend that: between two neighbours 2 us apart, a carrier's time says nothing that its place does not.

## Three designs

**One queue, with phases.** A carrier holds back its whole chain, so new times give back the input. That leaves room for only 250 to 570
carriers a second. It is enough on the reference path, and not on a rough one. Trains had met rough paths with up to 3,000
carriers among neighbours that shared their delay, which is the very leak.

**One queue, with marks on busy lanes (built).** A busy chain has few gaps to spend but many packets to choose from. So the
MAC marks one packet in up to 128, and the tagger opens a gap ahead of each mark. A gap then tells up to 7 bits and not 0.6, and
needs no clock: jitter hurts only if it closes the gap or opens false ones. The decoder learns both rates as it goes.

| Coverage of the mix on one chain; in brackets, carriers to a match | Trains | Queue, phases (*) | Queue, marks |
|---|---|---|---|
| 20,000 packets/s, 200 us of jitter | 100% (79) | 100% (110) | 100% (8) |
| The same, 900 us | 100% (50) | 98.3% (116) | 100% (11) |
| The same, 2 ms | 100% (45) | **9%** | 100% (19) |
| 3,000 packets/s, 2 ms | 99.6% (278) | **3%** | 99.6% (32) |
| 1,500 packets/s, 2 ms | 99.5% (296) | **3%** | 99.3% (67) |

(*) The first try, with the planner and decoder of trains. It was not tuned. Both first columns are with `--own-lanes 0`.

Marks lose to phases below about three packets a hold, where natural gaps are as wide as a mark's: at 600 packets/s, marks of
0.9 ms covered 15% and phases 100%. The planner chooses for each MAC. Trains were not kept in the lab, since they need their
own meter and planner; build the commit.

## What it gained

| | Trains | Now |
|---|---|---|
| Reference mix, 400 chains | 99.67% | 99.65% |
| Its packets held | 40% | 36% |
| Added delay p99, the mix at 1,500, 3,000 and 20,000 packets/s | 2.98, 2.98, 1.86 ms | 1.62, 1.19, 1.54 ms |
| The same on one flow of 500, 5,000 and 200,000 packets/s | 999, 999, 852 us | 999, 1,000, 688 us |
| Packets held on that last flow | 16% | 3% |
| Live added delay, median, four pairs of runs | 1.4, 1.2, 2.0, 2.2 ms | 0.7, 0.5, 1.3, 1.5 ms |

The mix still misses 1 ms, probably because its transfers raise the measured noise, and holds grow with that.

## What it cost

| | Trains | Now |
|---|---|---|
| Reference mix at 400 us and 90% load | 99.2% | 98.8% |
| At 2 ms | 91.0% | 86.0% |
| On the overloaded VM's trace | 98.7% | 98.4% |
| One chain of 300 and of 600 packets/s, at 2 ms | 60%, 93% | 16%, 75% |
| Teams capture; web capture | 94.5%, 98.0% | 87.6%, 97.3% |
| The other four long captures | | within 0.6 points |
| Confirmed after, reference mix: median, p99 | 78, 634 ms | 97, 643 ms |
| No evidence, one packet in 1,000 altered: coverage of 7 calls, 20 calls, the mix at 2,000 packets/s | 89%, 95%, 85% | 89%, 52%, 69% |

The last row is the own lanes. A call's lane holds the queue 7% of the time, so 32 cannot fit, and on a fast chain their
3 ms holds would delay every packet.

Marks also have a weakness of their own. A queue that never empties closes their gaps, yet may add little to the measured
noise, so the hold does not grow. The mix at 200,000 packets/s had 100% under trains in both of these cases. It has 93% at 95%
load with `--own-load 0.75`, and no clean block with `--reorder 0.2`, where each simulated function waits for every late packet.
With `--reorder 0.01`, or at 20,000 packets/s, all have 99.6% or more. A verifier that reported more noise after marks had failed
should cure it; that was not built.

Live, both builds ran at once on the same cores, at 60,000 packets/s each, so that they met the same host. These runs are from before
the last three changes to the planner, listed below.

| Jitter, ms | Timely coverage: trains | Now | Tagger's cores: trains | Now |
|---|---|---|---|---|
| 0.67 | 99.6% | 99.4% | 0.167 | 0.166 |
| 0.64 | 99.7% | 98.6% | 0.167 | 0.166 |
| 1.6 | 95.5% | 88.0% | 0.166 | 0.168 |
| 2.2 to 2.6 | 92.0% | 78.4% | 0.167 | 0.165 |

Five more pairs, at 65,000 to 75,000 and 1.2 to 2.5 ms, ranged from 9 points worse to 3 better. Alone at 150,000 packets/s,
trains had 99.6%, 99.6% and 99.7%, and the queue 95.9%, 99.0% and 99.7%; the first of those met 1.2 ms of jitter and the
others 0.4 to 0.6. No run had a wrong verdict. The loss is on chains of 200 to 2,000 packets/s, which are too slow for good marks and
used to have many phases. **A noisy host now costs more coverage than it did.** We took that over a wrong answer.

## What went wrong on the way

- **Regrouping puts the order back.** The live sender sorts each batch by size, and a released train is one batch. Keeping
  the whole chain in order there would have cut a message to a few packets, so only carriers are pinned to their places.
  That took a simulated turn from 17.3 packets a message to 13.8, and sending each train's first packet first gave 15.6.
  Unpinned, marks are moved away from their gaps, and live coverage was 55 to 64%.
- **Pinning itself leaks.** Give each packet its first time, in the regrouped order: a mark keeps its natural gap while the
  others are shuffled, and a decoder that learns any pattern could learn that one. We saw this by reasoning, before it landed. So the
  decoder bets for a mark only after a wide gap, and every candidate that arrives after one is pinned, mark or not. Regrouping can
  then only add wide gaps ahead of other packets.
- **The first live test of restamping read 99% clean.** The lab's link kept the order of all its chains together, and so sent
  each held packet behind the other chains' later ones, which put its hold back. Only one queue for all tenants could prevent that. The promise
  is about a chain's own order, and `--restamp` now keeps only that. It gives no clean block at 100,000 packets/s.
- **Marks that were planned for a transfer** told little once it had ended, yet counted toward the MAC, so the fallback stopped
  too soon. The mix at 1,500 packets/s lost 0.6 points until the fallback began from nothing.
- **A transfer made a slow chain look busy.** Its packets first counted in proportion to the milliseconds that they filled, and
  the next round got marks that it could not carry. Now a lane is taken for the random traffic that would fill as many. At 600 us
  of jitter, 400 packets/s went from 99.15% to 99.65%, against 99.69% for trains.
- **Live chains lost their first three or four rounds.** Short holds were planned for the reference path until the verifier had
  measured the real one, and three pairs of runs at 0.8 to 1.1 ms were 1.7 to 5.4 points behind trains. A live tagger now holds
  long until its first report. Four pairs at 55,000 packets/s then gave 98.7% against 99.2% at 0.7 ms, and at about 1.4 ms
  88.5%, 92.5% and 96.4% against 95.7%, 96.6% and 94.7%. The host was too unsteady to show how much the change itself gained.
- **The meter read departures**, which the holds now bunch. It reads arrivals.

| Tried | Result |
|---|---|
| Skip a candidate within 0.7 to 1.5 deviations of the last, not 1.5 to 3 | Kept. Teams went from 83% to 88%, and 600 packets/s at 2 ms from 30% to 61%. At 0.4 to 1, slow chains lost a point. |
| Let a follower move only by a short, useful gap, to fit more in a burst | Five settings, none better by more than 1 point on any traffic without losing on another |
| Plan for calm spells from 0.6 ms of noise | Far worse on delays recorded from our own busy host: 27% for 84% at 300 packets/s |
| Marks from about 250 packets/s, where phases are hopeless | Kept. On the worst of those recordings, 700 packets/s went from 46% to 80%. |
| Faster drift in the decoder | No change |
