# One carrier a server

[The manual](../docs/internals/timing.md#one-carrier) has the rules. This goes on from [folding](folding.md), where only quiet chains were guests.

## The problem

Every chain of 60 packets/s or more was held for its own MAC, twice a second. An earlier study, not our runs, found 12 to 25% of a typical server's packets held, and 39% of a busy one's.
Its crude election got 3.7%, but a bulk chain often fell back to its own MAC.

**The floor.** A MAC needs 34 bits. A mark among *n* unmarked packets gives at most log2(*n*) + 1.4 bits, and holds at least one packet. At 500 packets/s that is about 5 marks a MAC,
so 7 to 10 held packets a second with no noise and no margin. Noise, the margin and the packets behind a mark make it 55.

## Each step

These are simulated, by `bench neighbours --servers 40 --max-chain-rate 3000 --simulated-seconds 20`, so the machine's load plays no part. Each row adds to the one before.
The cap leaves a server 1,480 packets/s. Held packets hardly grow with the guests' rates, so 55 a second would be 1.3% of a typical server's.

| On the reference path | Held | Held a second | Blocks | Delay at p99, ms | Timely coverage |
|---|---|---|---|---|---|
| Before | 14.6% | 215 | 22,848 | 1,212 | 100% |
| Busy chains are guests too | 4.8% | 71 | 22,873 | 1,179 | 100% |
| A beat of 720 ms, not 500 | 3.7% | 55 | 18,898 | 1,327 | 100% |

| With `--jitter-us 2000` | Held | Timely coverage | By chain |
|---|---|---|---|
| Before | 35% | 98.3% | 93.0% |
| Busy chains are guests too | 20% | 99.4% | 96.4% |
| The longer beat | 19% | 99.4% | 96.2% |

The election and the second fold alone, with busy chains still carrying their own, changed nothing measurable on 60 servers: 13.2% held before and 13.5% after, and 98.6% and 98.7% covered at 2 ms.
Holds of five times the jitter, not four, held 58 a second and gained nothing.

## Choices

- **A fixed beat.** Guests used to aim at the end of their host's round, which moved. A busy guest plans its next fold before the carrier has closed, so it would often miss by a whole round.
- **720 ms.** Two beats and a margin just fit in a block, so a call has one verdict in 1.44 s. At 760 ms it would have two.
- **Each share gets two MACs.** One carrier is one point of failure for the server. A second fold needs no message and holds nothing more, but for one more bit in each MAC.
  It also lets a slow MAC run on while another chain takes the next beat. Two carriers at once would double the holds.
- **Two failures disband the guests.** A guest sends no MACs, so nothing is known of its path. Trying chains one by one would let a tenant with a hundred jammed chains deny the others for over a minute.
  When all try at once, one round shows which can. Silence from the verifier only changes the carrier, since more holds would not help it.
- **In the kernel, guests must be ticked inside a batch.** The carrier's packet ended its round before the timers of quiet guests were looked at, so those waited for the next. We found that by reading.

## What it costs

- The carrier's tenant pays for all, though no more than it paid for itself. `carries` lets a chain opt out.
- A jammed chain now reads clean if a neighbour can carry it. Its contents are checked as before, but its tenant no longer sees the jam.
- A guest's block has no timing plot.
- Verdicts are 115 ms later at p99.

## What went wrong

- **A busy server's coverage fell to 5%,** in three runs of three that another developer (a model) made on a quiet machine. The simulator has no shared trains, so it showed nothing.
  We guessed that successive carriers hid each other's spells, and let each finish first. That gave only 51% and 93% at 60,000 packets/s. A trace showed a carrier of 220 packets/s taking a second for each MAC.
  Where trains are shared the fastest now carries, and chains too slow for a MAC never try. One run each on a shared machine gave 100% at 60,000 packets/s, with 96 chains and with 480.
  At 120,000 it gave 86%, under 3.8 ms of jitter. One starved run on the way had one wrong verdict, whose details were not kept.
- **Holds of 0.4 ms on quiet paths (07587c49) were taken back,** before their gain was measured. With them `Streams.ALapseOfOnePacketExcusesNoMoreThanOne` told 298 of 300 drops, where it needs 299. That is not traced.
  `Keepalives.MayOvertakeOtherConnections` found no block for a packet, probably since it dates one by when it left the tagger.

## What is missed

These are single runs with kernel taps on a shared machine.

| Aim | Measured | What stands in the way |
|---|---|---|
| 1.5% held on a typical server | 6.5%, with 99.999% coverage, over 15 s at 0.6 ms of jitter | Such jitter doubles the simulated holds too. |
| 0.1% on a busy one | 9 to 17% at 60,000 packets/s | The lab mixes all chains in its trains, and a train is held whole. Any spell then holds the whole server. |
| A bulk chain is not held | 37% of one stream's packets, beside a chain of 400 pings/s | A starved carrier paused for over 0.3 s, so it counted as quiet for 10 s. A bulk chain should stay the guest of such a one. |
| A lone bulk chain; a carrier's 1 ms; a lone chain at `tx` | Not built, or not run | |

## In the fleet's rehearsal

[The second rehearsal](fleet-rehearsal.md) had one carrier, and reported 45% of packets held. We read its summaries, and made no run of our own.

**Shown.**

- **It was 29%.** With `--cut-off-zone`, `fleet merge` divides all machines' held packets by the packets of the other two zones: 2.0 million a second of 3.1. Without that option it gives 29.4%.
- **The paths were far noisier than the reference.** The lab measured 7.2 ms of jitter, against a `max_delay` of 3 ms. The best machine had 0.85 ms, and the reference has 0.2.
- **Holds follow the jitter.** The simulator's 19% at 2 ms fits this table.

| A machine's jitter | Machines | Held |
|---|---|---|
| Under 2 ms | 8 | 11 to 20% |
| 2 to 6 ms | 16 | 16 to 35% |
| Over 6 ms | 25 | 23 to 55% |

**Guessed.** At such jitter most MACs read under a quarter of their bits, which counts as a failure. Two in a row disband the guests, and then every chain holds for its own MAC, as hard as it may.
In the simulator at 2 ms, neighbours carry only 45% of packets, against 78%. The taggers count neither failures nor disbandings, so the rehearsal cannot show that.

So the rehearsal neither confirms nor refutes the gain on a quiet path. Disbanding is meant for one jammed chain, and may be wrong where the whole server is noisy. We would count disbandings first,
and then try to count a MAC as failed only once it is final. [The count](a-typical-server.md#the-holds) has since been added, and in the simulator it refutes the guess.
