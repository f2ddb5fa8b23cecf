# Fewer wake-ups on a typical server

**The problem.** A typical server should take 0.05 cores, and took about 0.11. Its taps and its verifier are two thirds of that. **The target is still missed by a factor of two.**

A developer (a model) made these runs, of `bench cluster --attach kernel --rate 84000 --chains 134 --servers 20 --seconds 10 --seed 7`, on 12 cores of a virtual EPYC machine whose other 20 were full of compilers.
The programs' cores, which these changes do not touch, show how fast the machine was in each run. On 8 cores the lab's own jitter rose to 1 to 15 ms, so those runs are left out.

## What wakes, and why

From a trace of every system call, for one server and one second, before any change. That run was noisy: it held 15% of its packets.

| Thread | System calls | Wake-ups, and their causes |
|---|---|---|
| The taps' three loops | 594 | 65 answers, nearly all to pulls. Timers for links and silent verifiers add about a dozen. |
| The taps' data threads | 1,094 | 76. Up to 50 are the tagger's looks. **The witness's woke after nearly every pull that found over 256 records,** and then waited for the pull's lock. Over half of the calls listed the host's interfaces. |
| Audit | 583 | 9, with seven calls for each of eight hooks |
| Verifier | 574 | 200. A round of five pulls takes five timers and up to five answers. A heavy chain's step takes two to four more. |

A print of each round, in a quiet run, showed two kinds of server. Fourteen were calm, with 36 pulls a second in sweeps and 16 for single chains. **Six had one fast chain, were never calm, and made 62.**

We had expected one great cause. There is none: no function has 3% of the profile. A pull costs about 0.4 ms at both ends together. Sending and TLS are each about a fifth of that, and the rest is mostly first touches of code and data.

## What was kept

| Step | By itself |
|---|---|
| A pull ends with one more turn, which finds the ring nearly empty. The data thread had woken only to do that. | With the next two: the taps' wake-ups fell by about a fifth. They were not timed apart. |
| The pulls of one round move the data thread's alarm once. | |
| The tagger of a lone chain sleeps from a MAC's end to its round's. | Over a quarter of its looks, in a simulated test |
| The tagger asks about all veths' offloads on one socket, learns their names once, and asks for no statistics. | Not timed. **Most of this cost is the lab's,** whose taggers each list 20 servers' devices. |
| The reader fetches the first 2 KiB of each extent ahead. A quiet ring's extents are short, so little had been. | One pair, with 10 servers: 0.369 cores against 0.342. That is within the noise. |
| A fast chain is polled when it has 3,500 new packets, unless its MACs fail. | A lone chain of 5,000 packets/s has under 7 rounds a second and not 12.5, in a simulated test. |

The last step first did nothing on real programs, since any finding brought the frequent polls back for 3 s, and a fast chain on the reference path loses a packet every few seconds. Only a failed MAC does that now.

## In turns

Cores are of all 20 servers. *Old* is ee163eab, and *new* is 12381664 with these steps. No run had a wrong verdict.

| | Programs | Taps | Verifiers | All | Wake-ups a server: taps; verifier | Timely coverage, % |
|---|---|---|---|---|---|---|
| Old | 0.62 | 1.06 | 0.46 | 2.37 | 220; 147 | 99.97 |
| New | 0.61 | 0.89 | 0.41 | 2.13 | 168; 136 | 99.94 |
| Old | 0.55 | 1.01 | 0.44 | 2.20 | 240; 159 | 99.94 |
| New | 0.63 | 1.06 | 0.44 | 2.37 | 220; 133 | **97.2** |
| Old | 0.73 | 1.49 | 0.49 | 2.94 | 313; 155 | **98.7** |
| New | 0.54 | 0.95 | 0.37 | 2.06 | 189; 123 | 99.97 |
| Old, with `--witness-for-each` | 0.79 | 1.25 | 0.52 | 2.82 | 332; 190 | 100 |
| New, likewise | 0.73 | 0.98 | 0.47 | 2.42 | 210; 155 | 99.92 |

With the released lab that is 0.141 and 0.121 cores a server, in one pair whose old run had more jitter. Otherwise the runs over 99% give 0.110 and 0.118 cores a server before, and 0.103 and 0.107 after: **about 8%.** The two others lost their packets to `timing_noise`, and were not traced.
To see whether seldom polls cost a lone chain its MACs, we ran `bench neighbours --servers 150 --chains 1 --simulated-seconds 12 --max-chain-rate 6000 --steal 0.1` with four seeds.
Old and new covered 98.8 and 98.3%, 99.2 and 99.2, 96.7 and 97.1, and 96.6 and 96.6. The new held under one point more.

## One sweep for each beat: built, and taken out

The commits from "Try a sweep for each beat" to "Poll a host as soon as its next MAC begins" have it. A calm verifier sweeps at the first round after 600 ms, or else at 840. Chains fall due 0.63 s after each beat, so the sweeps fall into step with it, and no beat need be known.
These are `bench neighbours --servers 10 --simulated-seconds 15 --max-chain-rate 2500`. All covered 100%.

| | Polls a second | Delay: median; p99, ms | Held, % | Tests of `Folding` that failed |
|---|---|---|---|---|
| Every 480 ms | 46 | 737; 1,474 | 2.4 | |
| Once a beat | 30 | 851; 1,490 | 2.5 | Not run |
| And the host is polled at an age of 1,050 ms | 32 | 847; 1,490 | 2.5 | A host's verdict took 1.2 s, and a tampered guest delayed its neighbours. |
| The same at 750 ms | 35 | 733; 1,490 | 2.6 | **A guest lost blocks** when its carrier was jammed or lost. |

With 2 ms of jitter it saved only 77 against 67, since few verifiers are then calm. **On real programs, with 10 servers, the verifiers' cores did not fall** (0.213 before, and 0.216 to 0.228 in three runs).
Their chains are often not decided until 1.5 to 1.65 s, and are polled at every round from 1.35 s. So polls of single chains rose to 22 a second, where the simulator has about 10.

## Not built

| | Why |
|---|---|
| A pull that waits at the tap | Its arrival wakes the tap all the same, unless the tap leaves its sockets unwatched. Questions would then wait too, and neither end would know when a message came, which is what bounds the clocks. |
| All pulls at once, with runs cut at stated times | A witness cannot split a run afterwards, so the time must be announced a pull ahead, and only a sweep's is known then. Cutting at every 120 ms would double a busy server's runs. We estimate 0.005 cores for the sweeps. |
| All verifiers sweep at the same moment | About 0.003 cores, by our estimate. Every ledger would get all its writes at once. |
| A TLS record layer of our own | About 0.004 cores, which is not worth that risk. |
| Audit every 240 ms | 0.002 cores, for 60 ms more on every verdict. |
| Huge pages for the heap | One run with `MALLOC_CONF=thp:always` showed no gain. |

## What stands in the way

One server, in thousandths of a core, from a profile with 10 servers. The steps above were in it, but for the last one's mend, and so was the sweep for each beat.

| | Now | Floor, estimated |
|---|---|---|
| Kernel programs | 27 | 5 |
| Taps: 33,600 records a second | 15 | 5 |
| Taps: pulls and looks | 16 | 5, for 30 wake-ups |
| Taps: audit; listing interfaces | 5; 7 | 1; 0 |
| Verifier: pulls, ledger and heartbeats | 12 | 4 |
| Verifier: judging | 9 | 1 |
| Ledgers, at 20 servers | 10 | 1 |

**With pulls that cost nothing, a server would still take 0.07 cores.** The next thing to build is a poll at the moment when the core can first decide a round, in place of one at each round from 1.35 s. That is up to a third of the pulls.
A record costs 450 ns here since it is read cold: the ring goes round 32 MiB, though a quiet tap needs under 1. We think that the programs pay for that too, and did not test it.
