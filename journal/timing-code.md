# The timing code

All figures are simulated: `chainwitness-lab bench channel`, seed 1, the reference path and 3 ms of `max_delay`
unless stated. The captures and delay traces are inputs from `../shared`; the runs on them are ours. "Confirmed
after" is the time to the deciding carrier, without the pull or the ledger.

## The problem

A call has 50 packets a second, the path adds 220 us of noise, and 32 bits must arrive within 1.5 s, 99.99% of
the time. A wrong MAC must pass with odds of at most 2^-32 even when the links choose the timing.

## Codes

One steady call, 20,000 MACs a row (`--rivals`; `lab/channel/rivals.cc`). The path loses nothing, which flatters
the hard codes: one lost packet would break their count of the gaps.

| Code | Packets a MAC | MACs that fail, 200 us | 300 us | 400 us |
|---|---|---|---|---|
| One hard bit a gap | 33 | 44% | 94% | 99.8% |
| BCH(59,32), hard decisions | 60 | 0.37% | 55% | 98% |
| Soft, as built | 21 on average, 47 sent | none of 20,000 | none seen (*) | 1% (*) |
| Soft, and three witnesses stamp too | 4 × that | 99% at 50 packets/s, 8% at 70, none at 100 | | |

(*) By packets, through the whole tagger, from a cold start that plans for 200 us.

The soft decoder wins because the verifier already knows the MAC. It needs evidence for one hypothesis, not the
bits, and a phase gives about 1.75 bits of that. Stamping by witnesses was given its best form, with each
stamper holding its own quarter of the packets for the whole `max_delay`. It still raises the least rate about
fourfold, and a stamp cannot list policy drops, so receipts stayed.

![Coverage against jitter, load and max_delay](../docs/timing-coverage.svg)

## Sending the MAC beside the packets instead

On the reference mix a block has 106 packets and a round about 500. Four bytes a block would be 0.04 bytes a
packet, and four a round 0.008. The manifest already costs 0.31. That design would delay no packet, need no least
rate and ignore jitter. Timing is not the cheap way to move 32 bits. What it buys is that the manifest holds
nothing about contents, and that a clean verdict rests on something which crossed the chain itself.

## The decoder

It is a gambler with a wealth of 1, so Ville's inequality gives the bound. Every refinement had to be a fair bet
or a move of wealth between stakes.

| Part | For | Effect |
|---|---|---|
| Stakes on 32 offsets, leaking 1% to each neighbour | unknown delay, drift | reads a 20 us path through 100 ppm for 1.5 s |
| A bank that takes 0.2% and pays out 5% | stalls, jams, jumps in delay | recovers after 50 jammed carriers |
| Narrow, wide and flat densities, mixed by earlier fit | wrong noise, heavy tails | reads twice the planned noise, given 200 carriers |
| A prior on the delay, from the ends of runs | slow chains | 23 carriers became 21 |
| 128 one-byte counters for occurrence numbers | identical packets | no symbol is scored twice, in fixed memory |

A decoder is under 576 bytes. On the shared machine a carrier cost 82 ns and any other packet 0.5 ns.

False matches in 20,000 trials, at lowered thresholds (`tests/timing/forgery_test.cc`):

| Timing | 2 bits (bound 5,000) | 5 bits (625) | 8 bits (78) |
|---|---|---|---|
| The true block's, on an altered block | 2,399 | 364 | 51 |
| A replayed block | 2,434 | 355 | 33 |
| Random | 2,541 | 337 | 36 |
| One carrier copied at the same phase | 2,482 | 367 | 39 |
| Made with another key | 2,540 | 365 | 47 |
| Chosen while watching the score | | 292 | |

## The planner, and what the first version got wrong

- **Noise read from neighbours.** The first meter took the median step between 25 delay samples. On a busy chain
  the last packet of a run and the first of the next meet the same queues, so it read far too low, and the mix
  at 20,000 packets/s had 47% coverage. On a call its scatter alone helped fail 1.7 blocks in 10,000. `PathMeter`
  spaces samples by 4 ms and takes a clipped mean. (The simulation sampled both ends of each run. The verifier
  samples one, and was less exposed.)
- **No thinning on one fast connection.** The model said that more candidates give more carriers. They hide each
  other behind the held one, the fallback began, and p99 delay was 2.6 ms at 20,000 packets/s. Thinning to at most
  two candidates a millisecond gave 0.85 ms.
- **That fix hurt the mix**, because a transfer's bursts made it thin the lone queries too. The worst chain fell
  to 84%. The meter now counts lone packets and bursts apart, and it is 95%.
- **Trains.** At 200,000 packets/s on one connection, each carrier released a train that delayed the next
  carriers, and no block was clean. Such lanes now get few carriers, spread over a second.
- **A direct-mapped table of recent connections.** A transfer and its acknowledgements shared a slot one time in
  eight, and then every follower counted as a carrier. It showed as Teams coverage that swung from 74% to 96%
  with the key. The table is now searched.
- **Planning only for the reported noise.** With half the true noise planned, a call had 69% coverage. A floor of
  45 carriers gave 98%, and cut the failures of the 10-million-block run from 345 to 10.

## Rough paths

The planner first took all noise to be normal, and gave up past about 1.1 ms. Live, that left 43% coverage at 80,000
packets/s, where a chain's own bursts filled the functions' queues, and 54% on 20 machines with 1.9 ms of jitter.
The simulation had not shown it.

Noise that large comes from queues. It has calm spells, and on a busy lane it changes little between neighbours. So
such a lane now plans for a quiet path and sends up to 3,000 carriers. The decoder leaks 25% of each stake to each
neighbouring offset, forgets its fit, and stakes a reserve bit by bit. It needed no new field in the manifest.

| The mix on one chain, simulated | Before | After |
|---|---|---|
| 20,000 packets/s, 2 ms of normal jitter | 0.6% | 99.0% |
| The same, Pareto | 4.5% | 99.0% |
| 3,000 packets/s, 2 ms of exponential jitter | 0.6% | 98.4% |
| 400 chains on the overloaded VM's trace | 88% | 95% |

What is left is mostly the cold start. The links keep order, which smooths a busy lane's delay; slow chains gain
nothing, and the whole reference mix at 2 ms has 73%. One live run afterwards (`bench cluster --rate 80000
--own-load 0.75`, 12 s, shared machine) had 99.1% and no wrong verdict. The lab had also changed in between, so that
is not a paired figure. The price is delay: half or more of such a chain's packets may be held, for up to `max_delay`.
With the reserve, false matches at 4 bits were 179 in 5,000, against a bound of 312.

## Where it stands

| Case | Result | Target |
|---|---|---|
| 10,001,211 untouched blocks of lone calls | 99.9999% clean | 99.99% |
| Confirmed after, on those: median, p99; p99 from the block's first packet | 0.42 s, 0.58 s; 1.6 s | |
| Reference mix, 400 chains for 30 s | 99.6% of packets | 99% |
| The same at 400 us and 90% load, cold start included | 96.9% | 95% |
| The same on the two `two_vms` traces; on the overloaded one | 99.7%, 99.7%; 95% | 95% |
| Added delay p99 on one flow of 500, 1,000, 20,000 packets/s | 996, 1,000, 852 us | 1 ms |
| The same at 40,000 and 200,000 packets/s | 2.4, 1.9 ms: **missed** | 1 ms |

That run's judge is told the tagger's order, so its count of false `tampered` says little. `bench channel` also
sends about 1,800 blocks through the real taps and verifier, and none was tampered.

Short holds are fragile. They give a third of a bit a carrier, and next to nothing at twice the noise: with half
the true noise planned and no reports, the mix has 60% coverage. The live system corrects that with its first
report. `tag --jitter` cannot.
