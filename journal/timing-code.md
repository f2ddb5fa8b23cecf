# The timing code

All figures are simulated: `chainwitness-lab bench channel`, seed 1, the reference path and 3 ms of `max_delay`
unless stated. The captures and delay traces are inputs from `../shared`; the runs on them are ours. "Confirmed
after" is the time to the deciding carrier, without the pull or the ledger. Figures before
[Nearest phase](#nearest-phase) are for the first modulation. All are from before a chain kept its order and busy
lanes used marks; [chain-order.md](chain-order.md) has what changed.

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

![Coverage against jitter, load and max_delay](../docs/figures/timing-coverage.svg)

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

## Nearest phase

Everything above used distortion compensation: each carrier moved a fixed share of the way to its phase. Live runs on a
busy host had 73% coverage, so we recorded every packet's times at the tagger and the exit in three of them (8 cores; 2
cores; 2 cores overloaded), and computed what a carrier could hold on those delays. The decoder was close to that figure.
The modulation was what fell short. Distortion compensation is best under a limit on the *mean* square hold, and ours is on
the *longest*. A longer period, whose unreachable phases go to the nearer end of the hold, does better everywhere.

| Bits a carrier, holds to 2.8 ms, each at its best period (computed) | Pulled | Nearest phase | Its period, in holds |
|---|---|---|---|
| Normal noise of 220 us | 1.67 | 1.82 | 1.2 |
| 400 us | 0.91 | 1.13 | 1.55 |
| 600 us | 0.51 | 0.73 | 1.85 |
| 1.2 ms | 0.12 | 0.26 | 3 |
| 2 ms | 0.04 | 0.08 | 3.5, the most tried |
| Recorded on 8 cores; on 2 cores | 0.54; 0.22 | 0.76; 0.32 | 1.7; 2 |

Slopes from 0.8 to a step were tried, and 1 always won. The best period is near the hold plus 4.5 deviations.
`--rivals` still runs the old code: on one call at 600 us, 22% of its MACs fail, against 0.3%.

| Coverage of the mix on one chain, before and after | 50 packets/s | 120 | 300 | 800 | 2,500 |
|---|---|---|---|---|---|
| 400 us, 90% load | 58, 70 | 98.2, 99.6 | 99.5, 99.9 | 97.9, 99.5 | 97.6, 99.5 |
| 900 us | 10, 44 | 46, 79 | 96, 99.5 | 97.7, 99.2 | 97.6, 99.5 |
| 2 ms | 0, 0 | 0, 3 | 2, 59 | 27, 97 | 97.6, 100 |
| 1 ms, Pareto | 43, 52 | 77, 93 | 98.6, 99.8 | 97.9, 99.2 | 97.6, 99.5 |
| Recorded on 2 cores | 22, 34 | 46, 65 | 81, 90 | 92, 96 | 97.6, 99.5 |
| Recorded on 2 cores, overloaded (14 ms) | 0, 0 | 0, 0 | 0, 1 | 1, 4 | 83, 95 |

The gain on fast chains is mostly the cold start: a rough path is now reported after 6 samples, not 24.

Live, `bench cluster --rate 30000 --servers 1 --seconds 15` on 2 cores of a shared machine, alternating with release
0.1.0. The new build also has shorter ticks in its witnesses, and the host's noise differed from run to run.

| Seed | Build | Jitter, ms | Coverage | Chains of 50 packets/s at 95% | Their verdicts' p99, s | Added delay p99.9, ms |
|---|---|---|---|---|---|---|
| 1 | 0.1.0 | 2.0 | 76.3% | 1 of 27 | 1.84 | 5.9 |
| 1 | now | 1.7 | 95.6% | 16 of 27 | 1.84 | 14.9 |
| 2 | 0.1.0 | 0.9 | 99.0% | 22 of 25 | 1.50 | 4.1 |
| 2 | now | 0.7 | 99.7% | 25 of 25 | 1.01 | 3.6 |

What went wrong on the way:

- **Bursts got worse**: Teams fell from 92% to 87%. Behind a leader held to the limit, a follower's nearest time was its own
  limit, which opened a gap, and the decoder scored it as a carrier and lost. A follower now moves only if it can reach its
  phase, and Teams has 94.5%.
- **More carriers wait the longest hold**, one in eight or more. The tagger's estimate of its lateness came to three quarters
  of a turn, which no longer sufficed. It now follows the 90th percentile. A stall of the tagger's own thread still adds
  to `max_delay`, and probably explains the 14.9 ms.
- **"Stripped" timing gave 27 clean blocks.** The simulation kept the tagger's order, and gave each packet the time of the last
  that had overtaken it. At 1,000 packets/s that leaves most of a hold in place, and the stronger code read it. It now sends
  each packet when it arrived, and the test adds 20,000 packets/s. The six captures have no clean block when their order
  is kept and their times are the original ones or evenly spaced. On a chain with many packets in each hold, order and
  arrival times together still show the holds, so only a link that restores the order surely removes them.
- **Old manifests.** Read with the new shape, a block of the released sample changed its verdict. Version 1 is therefore read
  with its own shape, and three small retunings of the decoder and the meter, worth 0.1 to 0.4 points each, were dropped.

| Idea | Why not |
|---|---|
| Read the MAC from the order of packets alone | By our estimate it would survive any jitter from about 500 packets/s. But a block would be clean with every time erased. |
| Subtract each packet's delay, from the taps' logs | The MAC would then come from the tagger's log, and not across the chain. |
| A MAC that also covers earlier rounds | A replay would need MACs that it has not read, and one unknown round would spoil the next. |
| More spare carriers, other drifts, clips and mixes (30 settings) | None gained more than 0.5 points over the grid above. |

Slow chains remain at the channel's limit. Three in eight of the chains with traffic carry 1 to 20 packets/s, and 19 carriers
must leave in 1.65 s, so the mean over chains cannot go far past 65% at 3 ms.

## Where it stands

| Case | Result | Target |
|---|---|---|
| 10,000,401 untouched blocks of lone calls | all but 2 clean | 99.99% |
| Confirmed after, on those: median, p99 | 0.38 s, 0.52 s | |
| Reference mix, 400 chains for 30 s | 99.7% of packets | 99% |
| The same at 400 us and 90% load, cold start included | 99.2% | 95% |
| The same at 2 ms | 91.0% | |
| The same on the two `two_vms` traces; on the overloaded one | 99.7%, 99.7%; 98.7% | 95% |
| Added delay p99 on one flow of 500, 1,000, 20,000 packets/s | 999, 1,000, 900 us | 1 ms |
| The same at 40,000, 200,000 and 500,000 packets/s | 900, 860, 864 us | 1 ms |
| The mix at 50, 70 and 100 packets/s, 256 chains each, seed 2 | 97.4%, 99.5%, 99.9%; the worst 82%, 77%, 91%: **missed** | 95% on each |

That run's judge is told the tagger's order, so its count of false `tampered` says little. `bench channel` also
sends about 1,800 blocks through the real taps and verifier, and none was tampered.

Short holds are fragile. They give 0.6 bits a carrier, and little at twice the noise: with half
the true noise planned and no reports, the mix had 60% coverage under the old modulation. The live system corrects that with its first
report. `tag --jitter` cannot.
