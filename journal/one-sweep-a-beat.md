# Quiet servers: fewer listings, a calm verifier, and one sweep a beat

**The problem.** At full size, machines with 50 quiet servers covered 62% with no stolen time ([K55](bugs/K55-full-width.md), [Q49](bugs/Q49-crowded-machines-no-stolen-time.md)). Their threads queued for cores, that queue was jitter, and a failed MAC caused more polls and holds.
The targets were 99% at 0.04 cores for a quiet server, and 0.05 cores with 2% held for a typical one. **The quiet one now takes 0.039 to 0.047, from 0.064 to 0.069. The typical one takes 0.080 to 0.089, and misses.**

A developer (a model) made all these runs. The first three causes below, and the idea of a beat that waits, are from another model's study of 144d76e4.

    bench cluster --attach kernel --chains 134 --servers 20 --rate 7400 --tick 1ms --source-tick 1ms --max-delay 20ms    # quiet, on 4 cores
    bench cluster --attach kernel --chains 134 --servers 20 --rate 84000                                                 # typical, on 32

## Before and after

Three alternating runs of 10 s, on a machine that ran nothing else, with no wrong verdict. 69ffc928 also has that day's work on [busy servers](a-busy-servers-spells.md) and [hopeless MACs](giving-up-a-mac.md).

| All 20 servers | 144d76e4 | 69ffc928 |
|---|---|---|
| Quiet: timely coverage, % | 99.8, 97.8, 99.6 | 99.97, 99.7, 99.8 |
| Cores | 1.27, 1.39, 1.31 | **0.78, 0.94, 0.89** |
| Packets held, % | 34, 37, 36 | 19, 24, 19 |
| Times that a reader was behind | 20, 15, 21 | 2, 7, 7 |
| Typical: timely coverage, % | 99.9, 100, 99.97 | 100, 100, 100 |
| Cores | 1.98, 1.88, 1.97 | **1.72, 1.78, 1.60** |
| Packets held, % | 12.5, 9.4, 7.7 | 4.2, 3.0, 2.6 |
| A verdict's delay at p99, ms | 1,573, 1,597, 1,581 | **1,663, 1,679, 1,663** |

## The steps

| Step | Why |
|---|---|
| **Room.** Only news makes a slow listing shrink a spell to two packets. | The routine one, every 5 s, did so too. |
| **Calm.** A verifier stays calm however its folded MACs fare. Only the carrier is polled for them. | A failure doubled its sweeps, and had each guest polled at every round. |
| **Devices.** A tagger begins with 8 queues and 4 for parking. | Twenty taggers made 69 more in mid-run, each under Linux's lock on interfaces. |
| **Own news.** Taps' own devices cause no listing, and a routine one rests 1,000 times its CPU time. | Each new device had all 20 taggers list hundreds of interfaces, while the audits spun on that lock. |
| **Step.** Beats lie on the verifiers' grid, and a verifier that can foretell them sweeps once in each. | A sweep is about 14 pulls. |
| **Sleep.** Amid a MAC the tagger sleeps for half of the time that is left, up to 50 ms. | It looked every 20 ms. |
| **Wait.** The beat waits for its carrier, up to 1.1 s. | Shares that were left meanwhile only aged, and a second carrier was held too. |

Each was switched off by itself in one build, in three rounds of 12 s on a machine that ran nothing else. The cloud stole up to 0.4 cores in the second round, and unevenly.

| Quiet | Cores | Held, % | Timely coverage, % |
|---|---|---|---|
| 3a0bbda8, before any | 1.47, 1.55, 2.32 | 36, 35, 52 | 99.7, 99.7, 98.8 |
| Only room and calm | 1.63, 2.50, 1.68 | 42, 60, 45 | 99.5, 88.4, 99.4 |
| All | 0.77, 1.39, 1.07 | 17, 30, 24 | 100, 99.6, 99.5 |
| All but devices | 0.91, 1.70, 1.06 | 23, 45, 31 | 99.97, 99.1, 99.7 |
| All but own news | 1.02, 2.07, 1.47 | 18, 50, 32 | 99.5, 96.4, 99.2 |
| All but step | 0.84, 0.80, 1.05 | 18, 18, 24 | 99.9, 99.96, 99.8 |
| All but sleep | 1.02, 1.36, 0.96 | 19, 27, 24 | 99.9, 99.8, 99.5 |
| All but wait | 0.84, 1.01, 0.88 | 19, 21, 24 | 99.9, 99.9, 99.6 |

**Only own news and devices show a gain here, and much of that is the lab's,** whose 20 servers share one namespace and one lock. So do the fleet's machines; a real server would gain less. Sleep saves about 10 to 25 wake-ups a second. **Step and wait are within the noise on real programs.**
One typical run of that build, from which the cloud stole 19 of its 32 cores, covered 1.4%.

Room and calm matter only once MACs fail. On four cores of a full machine, two seeds covered 43 and 78% before, 53 and 88% with room, and 97 and 99% with calm too. But a later build with those two had 64 and 79%, so that is weak evidence.

The simulator counts what real runs could not resolve: `bench neighbours --servers 24 --simulated-seconds 15`, with seed 1.

| Pulls a second; held, %; timely coverage, % | Before | Calm | And step, but no wait for a carrier that is sending | And that wait |
|---|---|---|---|---|
| Reference path | 48; 2.3; 100 | 48; 2.3; 100 | 36; 2.3; 100 | 35; 2.4; 100 |
| Slow chains, 2 ms of jitter | 129; 30; 93 | | 89; 26; 93 | 80; 22; 95 |
| Slow chains, 4 ms | 161; 32; 79 | | 109; 33; 78 | 98; 26; 80 |
| Slow chains, a tenth stolen | 85; 37; 98.9 | 69; 34; 98.7 | 66; 35; 99.0 | 64; 25; **97.1** |
| A third stolen | 151; 37; 90 | 109; 36; 89 | 105; 37; 90 | 100; 31; 90 |

Two more changes followed. The sweep moved to 540 ms and lost a rule, which gave **29** pulls on the reference path. And wary chains keep no block open over a beat that may be put off, which gave about a point of coverage. With seeds 2 and 3 the last four rows then had 96, 85, 98.8 and 88%, against 93, 79, 98.3 and 88 before.

## What failed, and wrong guesses

- **We took the polls for the great cost.** They are the largest part of a warm profile, but the runs were ruled by listings and Linux's lock, which a profile of the first seconds would have shown.
- **A sweep 60 ms before the beat** settles most, but one lean MAC in ten falls short, and word then missed the fold. The carrier's own block was lost. So the beat also waits for word of a lean MAC, and the sweep is 180 ms before it. At 300 ms it took 31 pulls.
- **To shun a carrier of which no word had come** made two carriers take turns while one's witness was paused.
- **To leave the step for eight beats when a tagger held until the sweep** cost 6 pulls a second, and saved a tenth of a point of holds.
- **To keep a carrier that shows six bits, however dear,** gained about a point under even jitter, and nothing once only MACs on their way were spared. It would let one tenant's link keep its neighbours' MACs on a bad path.
- **A wait of 1.49 s, with no disbanding and a longer patience,** had 88% at 4 ms, against 86. It would keep a jammed carrier for over 2 s, so it was not taken. A wait of 0.86 s had 83%.
- Calm alone made jammed guests' verdicts late, and let a verifier near its `memory_mib` pass it. So a chain that is 1.65 s old is pulled every 80 ms, and a verifier that is half full is not calm.

**Not built.** To spread a MAC over a server's chains: the study's real runs gained little, and its proof has had no review. One phase for all verifiers: every ledger would get all its writes at once.

## Costs

A round whose last packets are blocked waits for the next sweep, so the slowest verdicts take about 0.1 s longer. A tagger that stalls for 50 ms amid a MAC loses bits, where it took 80. A queue that shrinks with no news is seen later on a host with many interfaces. [A second model's review](test-reviews-speed-late.md) also found 4 points less coverage under jamming with tampering, and calls two changed tests looser.

## What stands in the way

In thousandths of a core for one server, from the median runs above.

| | Quiet | Typical | Floor, estimated | What it is |
|---|---|---|---|---|
| Kernel programs | 9 | 26 | 5 | 33,600 records a second on cold caches, at 770 ns. On a quiet server two thirds is holding. |
| Taps | 19 | 33 | 10 | 150 to 190 wake-ups a second. The audit has 3.5, and reading and digesting about 9. |
| Verifier | 11 | 18 | 5 | 105 to 160 wake-ups. In a trace a third of its messages were no pulls, and a dozen timers a second found nothing to do. |
| Ledgers | 5 | 9 | 1 | Mostly fixed, for so few servers |

No function has 3% of the profile. With pulls that cost nothing, a typical server would still take about 0.07. The next thing to try is a ring that begins again at its start when it is empty, so that records stay in the cache; we estimate 5.
A typical server's holds follow the lab's jitter of 0.4 ms: with the reference path's 0.2 the simulator holds 2.4%.
