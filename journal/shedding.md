# Shedding whole chains

Since edition 6, taps [shed shares of connections](shedding-shares.md) instead.

An overloaded server lost nearly all its coverage, and its other tenants' too (K56, K85). The aim was 40% timely coverage at twice what it can watch, 99% for the neighbours, and 3 s to recover.
**That is not reached.** [The second attempt](#the-second-attempt) has the latest figures.

## Design

One missing packet spoils a block, so thinning every chain spoils them all. A shed chain's kernel programs only count its packets. Those become the lapses of a full ring, so the deciding needed no new rule, and the excuse keeps its bound.

| Who chooses | |
|---|---|
| Each tap alone | Five taps would shed five sets of chains, and the verifier would still read the other points. |
| The tagger | Packets carry no mark, so it cannot tell the others. |
| The verifier alone | A witness serves many verifiers. Each would shed its own busiest chain for another's flood. |
| **Both, by one `Shedder`** | A tap says so in a lapse, and the verifier orders all the chain's taps. Orders run out in 2 s. |

The signal is a lag that grows, since a pause or a failover leaves one that shrinks. A lag that grows by g seconds a second means that 1 - g of the load can be watched. The cut goes further, to work off the backlog in 4 s.
The room then grows, by 27% in 4 s and 160% in 8, until the lag grows again. We did not keep a budget of packets, since bursts would then shed chains at a node that keeps up.

## Every run

`bench overload --rate 100000 --tick 1ms --source-tick 1ms`, on three cores of a shared machine whose load was about 100. The code changed between runs, and none was repeated. **There is no run without shedding, and none on a quiet machine.**

| Change before the run | Who shed first | Coverage | Neighbours | Recovery | Wrong |
|---|---|---|---|---|---|
| First version, with ticks of 400 us | verifier | 0.2% | 4% | | 95,336 (N1683) |
| The same, at 70,000 a second | verifier | 0% | 0.5% | | 0 |
| Lapses joined, and counts forgotten without a scan; the [cheaper lab](cheap-lab.md); at 90,000 | verifier | **48%** | 84% | last shed 1.8 s after | 0 |
| None, but for newer rings | taps | 2% | 42% | 5.4 s | 0 |
| Shed chains yield the side threads, and taps cut twice as deep | verifier | 27% | 78% | 6.0 s | 0 |
| A full ring cuts sooner, and a second cut goes back only to the first | taps | 2% | 41% | 25 s | 1 (N1684) |
| None | taps | 0% | 0.6% | 22 s | 0 |
| A tap's lag is that of its last record; one carrier a server | taps | 0.6% | 12% | 13 s | 0 |
| None | verifier, and the taps 0.8 s later | **0%** | 0.9% | 14 s | 0 |

No run lost a packet. In the last two, the lab's own jitter was 25 and 11 ms, which alone would cost much coverage.

## What we learnt

- **A shed chain was not free.** It has a lapse for each reading of each ring, and the core kept each count for 36 s and walked them all in each tick. Walking trees was a third of the verifier's time.
- **Taps starve their verifier.** Each of five data threads has nine times its weight. While they use the whole core they barely fall behind, so they shed only after 2 to 4 s. The verifier by then has 4 to 6 s of the flood to work off, and often skips it.
  The next thing to try is to give a tap no priority while it forwards nothing.
- **Neighbours lose the first 2 to 3 s even in the best run,** as `too_few_carriers` and `timing_noise`. We think that their MACs were on a chain that flooded and was shed.

## The second attempt

This time we printed each `Shedder`'s looks, and each second's verdicts. The guess about priorities was at most half of it:

- **A tap waited longer than its ring lasts.** At 100,000 packets a second, rings overflowed at a lag of about 230 ms, and a tap began to count at 300.
- **Its choice did not reach the others.** Word went by a lapse to the verifier and by an order back. The starved verifier looked only every 1 to 1.6 s, so three taps still read the whole flood 2.5 s after the first had shed.
  What some points have logged and others not is also the verifier's slowest work.
- **A chain that a tap took back was counted nowhere** while its verifier's order stood, so the same room could be given out several times. We found this by reading.

So a tap now judges three times as soon, a process's taps share their choices through a `ShedBoard`, and a returning chain holds its room. The three were not measured apart. We did not try lower priorities: a tagger that is 100 ms late loses its gates' lease.

`bench overload --rate 100000 --seconds 14`, once each, on three cores of a shared machine:

| | First shed, after the first busy look | Neighbours' packets missed or `tap_overflow` | Their latest verdict | Recovery | Coverage | Lab's jitter |
|---|---|---|---|---|---|---|
| Before | 1.0 s, by one tap | 45% | 8.8 s | 14 s | 0% | 9 ms |
| After | by all taps, before any ring was full | **0** | 2.7 s | 8 s | 0.2% | 20 ms |

No MAC can be read through such jitter, so these runs say nothing of coverage. A run with no overload (`--rate 80000 --overload 0.8`, eleven shared cores) had only 4%, and a "recovery" of 8 s.

With `--rate 100000 --tick 1ms --source-tick 1ms`, as in the first table, the lab's jitter was 1 ms. One run gave **13% coverage, 66% for the neighbours and 4.7 s to recover**, with no wrong verdict or lost packet. Its load was lower than in that table.
Once it had settled, it covered a quarter of the packets and all the neighbours'. What is left:

- **A shed span's edges are dear.** Some 40,000 packets around the first cut had their verdicts 20 s late. A chain's points stop and start at different moments, and the deciding is slow beside a gap.
- **Chains come back and are shed again,** which makes more edges: the verifier cut five times. We think that they are admitted in their lulls.
- **Neighbours lose the first 7 s,** as late verdicts and then `timing_noise`. The election still does not know that a chain is shed.

**With its default flags the bench still gives 0.2%, and 0.3% for the neighbours** (2.5% and 1.0% before; recovery 4.3 s, from 8.0; eleven shared cores, once each). The lab itself is full there: it failed to send a quarter of its packets, and the path took over 4 ms to the tagger's far side.
The kernel programs run on the lab's threads, and took 1.3 cores. We think that is because no train is copied whole while any chain is shed. Neighbours still missed a quarter of their packets. At this rate five rings also grow to 256 MiB as the flood begins, which we suspect and did not test.
That run had 48 wrong answers. The eight that it kept were all `connection_reordered`, like [N1686](bugs/N1686-stalled-cpu-reorders.md); we did not trace them.
