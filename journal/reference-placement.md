# The reference placement, on real machines

**The question, written before any machine was borrowed.** In the brief every function of a chain is on another machine, so a verifier pulls about 22 logs over a network, and a MAC crosses it four times.
Every figure so far had at most 3% of its chains placed so. What do coverage and those pulls cost when all are? One machine cannot say: its servers share a clock, a scheduler and warm caches, and their network has no jitter of its own.

Thirty machines are the fewest on which a server's functions seldom share one.

## The runs

Thirty virtual machines of 4 cores, at eba5e3e6: three with ledgers, and 27 with one typical server each. Each run is 40 s, and was made once. All four took 17 core-hours.

    fleet init --count 30 --attach kernel --control-hosts 3 --ledgers 3 --replicas 3 --gateways 1 --servers 1 \
        --chains 180 --rate 113400 --max-chain-rate 6000 --seconds 40 --lead-in 15s --spread 180

| | Functions at home (`--spread 0`) | **The reference placement** | With `--max-delay 20ms` | With `--jitter 0us --load 0.3` |
|---|---|---|---|---|
| Timely coverage, % | 99.8 | **94.8** | 95.6 | 92.0 |
| Verdicts within 2 s, % | 100 | **98.6** | 98.9 | 97.7 |
| Packets held, % | 4.8 | **30** | 34 | 27 |
| Added at p99, ms | 2.7 | 4.4 | 19 | 5.4 |
| The path: median; jitter, ms | 7.1; 0.6 | 15; 8.1 | 18; 9.2 | 14; 11.5 |
| Stolen, % of the machines' time | 6 | 9 | 11 | 9 |
| Cores a server: programs; taps; verifier | 0.030; 0.035; 0.024 | 0.068; 0.054; 0.033 | 0.082; 0.057; 0.033 | 0.062; 0.053; 0.032 |
| Wake-ups a second a server: taps; verifier | 138; 120 | 379; 264 | 377; 255 | 368; 256 |
| Spells of a reader being behind | 47 | 475 | 414 | 468 |
| Packets that the network or the lab lost | 0 | 2,413 | 963 | 3,609 |
| Packets out of order | 0 | 0 | 26 | 1 |

No finding was false, no harmed block was clean and no verdict was lost. In the second run all 411 deeds were told. We did not trace the lost packets, and each was told as a drop.

**The pulls cost 0.028 cores a server,** which is 385 more wake-ups at 73 µs each. That is over half of the whole target of 0.05.

**The holds cost more: 0.038.** These machines' network is a tunnel in user space, on processors that are often taken away, so the path has 40 times the brief's jitter. The lab's own jitter is lost in that, as the last column shows.
Nearly all that was not covered is `timing_noise`. The taggers answer with longer and more frequent holds, and so hold six times as many packets. A longer `max_delay` bought under one point.

So this network is much harder than a real one, and its coverage says how the channel degrades, and not what a data centre would see.
The reordering may be the product's or the lab's: [N5600](bugs/N5600-wrong-verdicts-once-in-singles.md) found both.
