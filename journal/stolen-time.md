# Reading MACs while servers stand still

**The problem.** In [the full-size run](where-the-time-goes.md), coverage followed the CPU time that the cloud took: 92% at 5 to 10%, and 17% past 20%. The aim was 99% with a tenth stolen, in slices of 5 to 50 ms.

A developer (a model) made all these runs. Simulated ones have seed 1. There `--steal` stops the tagger, three functions and the exit independently, so a tenth from each leaves 59% of packets untouched, and a third leaves 13%.
`--steal-busy` is the share of its time that each needs. At 0 a stall's queue drains at once, and at 0.5 it takes as long again.

## The causes

1. **Stalls were taken for noise.** The measured jitter of a 0.2 ms path was 3 to 14 ms. Each late packet added 3.5 deviations, so the estimate ran away once about a quarter were late. Slow chains then got one length of spell where four would do.
2. **Four late packets moved the usual delay,** so the good packets after a stall were misread.
3. **Any slow start counted as a carrier's failure.** A slower chain then took over, and after two all chains carried their own, even those that could not.
4. **A dear MAC was sent several times over.** It was paced for its whole budget, margin included, and then went on until a report came. [Holding less](holding-less.md) has that.

We had also suspected giving up. It needs six MACs in a row under half read, which would have failed anyway, so it is unchanged.

## The reader

A late packet is now an erasure: it counts for nothing in the delay or the noise. Two new guesses describe a stall and a draining queue, and packets behind a late one have their own weights. Only *f* changed, so the proof of 2^-32 stands as written.
With `--restamp 200ms --steal 0.1`, a real run had no clean packet of 110,000.

This is the share of the sent bits that is read, before and after, under a fixed plan. The bound is the untouched share of packets times the calm path's 93%. It counts nothing for a queue that keeps its gaps as it drains.

| Path | 100 packets/s | 500 | 5,000 | Bound | Jitter measured at 500, ms |
|---|---|---|---|---|---|
| A tenth, no queue | 45, 54 | 48, 57 | 54, 61 | 55 to 61 | 3.0, 0.21 |
| A tenth, half busy | 22, 38 | 35, 53 | 65, 80 | | 4.7, 0.22 |
| A tenth, 80% busy | 11, 16 | 36, 46 | 86, 91 | | 6.2, 3.9 |
| A third, no queue | 5, 12 | 8, 13 | 10, 14 | 12 to 14 | 7.4, 0.23 |

Those are of the last trial, whose reach was 3.5 deviations and 0.1 ms; the product has 3 and 0.2, which differed by under a point in the others.
Times recorded on real programs, with 0, a tenth and a third stolen, went from 73, 64 and 28% to 74, 66 and 38%. So the reader is at the bound, and the rest must come from sending more.

**The capacity with a third stolen.** A chain of 100 packets/s sends about 190 bits a second, of which 13% is 25. A MAC needs 32 within a round of at most 1.5 s, so such a chain is at the edge, and it covers 25%. One of 400 packets/s has room, and covers 89%; we did not find what loses the rest.

## Each step

Timely coverage, and packets held in a second, by `bench neighbours --servers 24 --max-chain-rate 3000 --simulated-seconds 15`. The last column has the reader, the election and the new plans.

| Path | Before | The reader alone | All |
|---|---|---|---|
| Calm | 100, 54 | 100, 54 | 100, 35 |
| Jitter of 2 ms | 99.6, 262 | 99.3, 271 | 99.6, 234 |
| Jitter of 3 ms | 99.1, 333 | 98.7, 344 | 98.9, 311 |
| A tenth, no queue | 99.6, 332 | 99.9, 266 | 100, 173 |
| A tenth, half busy | 98.3, 323 | 99.9, 307 | 99.6, 246 |
| That, and 1 ms of jitter | 94.8, 429 | 98.6, 352 | **99.0**, 302 |
| That, and 3 ms | 92.7, 537 | 94.5, 509 | **95.4**, 414 |
| A third, no queue | 64.8, 811 | 86.6, 861 | 89.1, 691 |
| A third, half busy | 89.1, 658 | 90.3, 639 | 91.8, 509 |

A lone chain of 100 packets/s with a tenth stolen went from 77% to 99.5% with no queue, and from 48% to 89% half busy. With 3 ms of jitter and no theft it fell from 56% to 53%.

Real programs ran on five cores of a machine whose load was 2 to 5 times its cores, in turns. The newer build also has that hour's changes to the kernel programs.

| `bench cluster --attach kernel` | Timely coverage before | After | Held before | After |
|---|---|---|---|---|
| Four typical servers, `--steal 0.1` | 98.6; 100 | 100; 100 | 20; 14 | 10; 10 |
| The same, `--steal 0.33`, under the heaviest load | 45; 77 | 85; 64 | 59; 52 | 38; 47 |
| 80,000 packets/s in trains, `--steal 0.1`, with first call on the cores | 99.9; 74; 34 | 100; 95; **75** | 54; 54; 56 | 22; 55; 49 |
| The same without it, under the heaviest load | 63; 84 | **32; 2** | 51; 56 | 43; 49 |

In the last row the lab measured 10 and 12 ms of jitter before, and 17 and 27 ms after. We take it for the machine's load, and did not prove that.

## What failed

- **Fewer spells for chains that share trains.** A busy server read only 9% of its bits, with the gate closed half of the time, and we guessed that its own bursts were the noise. Closing it at most 12%, 30% and 80% of the time covered 36%, 59% and 100%, in one run each. More spells give more bits.
- **Counting late packets while the noise is still unknown** was meant for the loss at 3 ms. It gained nothing there, and took a third stolen from 87% to 81%. It is in 3093a298.
- **Moving the usual delay after one early packet** measured 30 µs of noise on paths that never ran dry. After four, the noise ran away again.
- **Waiting out only 150 ms** of late packets cost 1 to 6 points against 400 ms.

## What stands in the way

- **Busy servers in trains.** Their recorded delays wander by 2 to 5 ms between stalls, which is more than a hold. That is noise and no erasure, and the new reader gains only a point on it. A longer `max_delay` is the cure that we know.
- **Slow carriers under both stalls and jitter.** A MAC has one carrier. Spreading it over all of a server's chains would add their capacities, and was not built.
