# Shedding whole chains

An overloaded server lost nearly all its coverage, and its other tenants' too (K56, K85). The aim was 40% timely coverage at twice what it can watch, 99% for the neighbours, and 3 s to recover.
**That is not reached.** Shedding works when the verifier is short of time. When the taps alone fill the core that they share with it, it comes too late.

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
| None: the code as it stands | verifier, and the taps 0.8 s later | **0%** | 0.9% | 14 s | 0 |

No run lost a packet. In the last two, the lab's own jitter was 25 and 11 ms, which alone would cost much coverage.

## What we learnt

- **A shed chain was not free.** It has a lapse for each reading of each ring, and the core kept each count for 36 s and walked them all in each tick. Walking trees was a third of the verifier's time.
- **Taps starve their verifier.** Each of five data threads has nine times its weight. While they use the whole core they barely fall behind, so they shed only after 2 to 4 s. The verifier by then has 4 to 6 s of the flood to work off, and often skips it.
  The next thing to try is to give a tap no priority while it forwards nothing.
- **Neighbours lose the first 2 to 3 s even in the best run,** as `too_few_carriers` and `timing_noise`. We think that their MACs were on a chain that flooded and was shed.
