# What real clients keep

**The problem.** At `86f753ec`, TCP beside a carrier kept 49 to 60% of its rate, where at `eba5e3e6` it had kept 71 to 77%. A lone UDP flood read 53 and 60% clean in two runs of three. Both looked like regressions. **Neither showed when the builds took turns.**

A developer (a model) ran `lab/netns/speed.sh` with `SECONDS_EACH=3` on a 32-core EPYC machine that ran nothing else. *Old* is `eba5e3e6`, and *new* is `dc96ba49` with [parcels](parcels.md). These are all that machine's runs, but for those [through `nat`](bugs/U36-bulk-traffic-first-seconds-overflow.md).

## TCP

**We had guessed that making the large rings was the cause,** since that now takes one CPU for the whole transfer. So each turn had two transfers, and some turns never made them. Figures are Gbit/s.

| | Untapped | New | Old | New, with small rings only |
|---|---|---|---|---|
| Beside a carrier | 8.2, 8.6 | 5.8, 6.4 | 6.5, 5.8 | |
| The same | 8.5, 10.5 | 6.2, 6.6 | | 5.5, 6.1 |
| The same | 9.1, 10.8 | 6.6, 6.5 | | 6.1, 5.4 |
| The same | 12.1 | 6.6 | | |
| Alone | 8.3, 8.2 | 6.1, 5.1 | 5.5, 5.6 | |

The tapped stream has about 6 Gbit/s whatever the build, the rings or the carrier. **It is the untapped one that moves, from 8.2 to 12.1,** so the same 6.6 Gbit/s is 54% or 72%. We think that the two published series differed in that.
All transfers were clean, but for one of the old build's (54%). The target of 80% is missed: the median is 70%.

These are samples of one transfer each beside a carrier, of about 1,000 for a core.

| The core of | Idle: untapped; tapped; with small rings | The copy into the ring | The client's own copy: untapped; tapped; with small rings |
|---|---|---|---|
| The client | 104; 216; 103 | 107 to 137 | 191; 172; 273 |
| The IPS | 171; 287; 349 | 104 to 125 | |
| The router | 215; 218; 334 | 125 to 144 | |

- **The copy is 10 to 14% of each core,** at about 12 GB/s. In a profile on a busy machine it was half of the programs' time. Nothing else in them had over 3% of a core.
- **No core is full.** The round trip grows from 0.3 to 0.6 ms to 0.5 to 0.9, and BBR sends less.
- **The client's own copy costs 1.5 to 2.9 times as much for each byte.** Eight points write 6 GB/s into rings, and the readers read that back. We suspect that this empties the shared cache, and did not test it. A real server has two of those points and not eight.

So the next trial should keep a busy ring within a few MiB, by waking its reader sooner and starting each turn at the ring's beginning. A shortcut for merged frames could save 3 to 7% of a core at most, and was not built.

## The lone flood

| % clean, in seven runs or six | | % held |
|---|---|---|
| New | 100, 99, 100, 99, **94**, 100, 100 | 2.6 to 7.7 |
| Old | **84**, 100, 100, 100, 89\*, 100, 100 | 3.7 to 7.6 |
| New, with a window of 192 packets in place of 768 | 96\*, 100, 100, 100, 100, 100 | 2.2 to 4.6 |

The last six of each row ran at the same time as the other rows', on other cores. The bold ones are `timing_noise`. The flood keeps 768 packets on their way, which is 6 to 10 ms. When the IPS is slower than the sender they all stand in its queue, and that is longer than `max_delay`.
It is the [stated limit](../docs/internals/timing.md#limits) of a link that one chain fills alone. The flood now prints `queued`, and both bold runs had 0.74 or more, but so had some clean ones. So the cause is inferred, and not shown.

**We had guessed that spells which end early were the cause.** At this rate a spell's room of 128 packets lasts 1.2 ms, and a MAC that is behind holds for 2.8. So on a busy machine we gave each MAC another hold, with the gate closed a tenth of the time.

| Hold, µs | 384 | 640 | 896 | 1,280 | 2,816 |
|---|---|---|---|---|---|
| Bits read, of those sent, at 92,000 to 110,000 packets/s | 27 of 2,297 | 32 of 131 | 33 of 850 | 33 of 157 | 32 of 126 |
| After the path had slowed, to 68,000 to 89,000 | 0 of 1,898 | 0 of 1,306 | 10 of 995; 0 of 270 | 0 of 749 | 0 of 450 |

The longest hold did as well as any, and once the path was slow none did. So no plan was changed. A carrier cures it: beside one, each run was clean.

\* These and a run of DNS with 92% were `tap_blind`, each as the first client of its turn. In a run that we kept, those were blocks that had begun before the witnesses had. **That was the script's fault,** and it now waits for a clean block first. All figures here are from before that.

The flood kept 77 to 90% of its rate in the three turns that had the machine to themselves. The programs had 8 to 11% of the two busiest cores' work, with no part over 2%.

## Against a keyed trailer

`TRAILER=1` gives each packet 16 bytes of nonce and tag on each link, in tc programs at the same eight points. This kernel has neither MACsec nor ESP. The trailer has no check for replays, and tells nothing of drops.

| Three turns | Untapped | Trailer | ChainWitness |
|---|---|---|---|
| TCP, Gbit/s | 8.2, 8.3, 12.1 | 0.81, 0.93, 0.84 | 5.8, 6.1, 6.6 |
| UDP of 64 bytes, thousands/s | 117, 121, 152 | 102, 108, 116 | 106, 106, 117 |
| DNS at p99, ms | 0.52, 0.55, 0.51 | 0.60, 0.56, 0.50 | 0.71, 2.7, 0.52 |

The second turn had no carrier. A trailer ends merged frames, so every hop handles each segment, and TCP keeps a tenth. A card that adds the tags would not pay that.
**On small packets the two are level where the CPU is the limit,** and ChainWitness needs other cores besides. The trailer never holds a packet.

Where a link is the limit, the bytes count. In one run of `bench forward --attach kernel`, 100 Mbit/s carried 90,600 packets/s plain, 90,400 with ChainWitness and 77,200 with a GMAC trailer of 24 bytes.
With one core as the limit, that bench gave 1.81, 0.44 and 1.23 million.

## Memory

| MB | Rings | The programs' other maps | Heap | Program and libraries | All | Target |
|---|---|---|---|---|---|---|
| A typical server's taps, in five of twenty servers | 107 | 35 | 16 to 23 | About 30 | **about 190** | 128 |
| Five taps, after 3 s at 5.8 to 6.6 Gbit/s | Up to 1,320 | | | | **2,120 to 2,240** | 800 at 10 Gbit/s |
| After 6 s | | | | | 2,370 to 2,520 | |
| The same two with small rings only | 180 | | | | 910 to 960; 1,160 to 1,250 | |

The first row's process had 174 to 181 MB resident, which leaves out some maps. The other rows are the sums of the five processes' peaks, which count the program five times.
A server with one witness has 680 MB of rings, by arithmetic. **Each tap then grows by about 20 MB/s,** which we take for its logs. Those may reach 512 MiB. So 800 MB would need shorter logs too.
To halve a tagger's and an exit's small rings would bring a typical server to about 155 MB. They would then outlast a stall of 13 ms at 10 Gbit/s and not 26, so we left them.
