# Where the time goes

**The questions, written before any machine was borrowed.** One machine holds about 60 servers, so it cannot answer them.

1. Can these machines carry the fleet's mix with a quarter of the chains crossing them, or do the tunnels between them take the cores? Nine machines, each loaded as in the full run, answer that.
2. At full size, how long does each phase of a verdict take, on which machines is it slowest, and what are those doing meanwhile?

Nine machines said no to the first. With a quarter of the chains crossing, each machine's tunnel took 54 to 77% of its one thread, and paths took 57 ms. So the full run has 1,200 such chains, or 3%.
One of the nine twice failed to start its 50 servers in 45 s. The second trial also failed on four more, whose tunnel devices from the first were still there.

## The run

It is one run at full size, with no fault, before any of this round's speed work: 6,017 servers, 40,000 chains and 24.8 million packets/s, on 256 virtual EPYC machines of 8 cores. The programs were b1382851's, with the histogram of delays added. It took 374 core-hours.

    fleet init --count 256 --attach kernel --zones 3 --control-hosts 21 --ledgers 63 --gateways 30 --servers 50 --max-delay 20ms \
        --big-hosts 117 --big-servers 1 --big-share 440 --big-max-delay 3ms --chains 40000 --rate 25200000 --max-chain-rate 60000 \
        --tick 1ms --source-tick 1ms --spread 1200 --spread-max-delay 20ms --seconds 50 --lead-in 20s
    tools/where_time_goes.py build/chainwitness-lab summary-*.json

The job is a stream, so a request is one verdict. Its phases are timed from its block's last packet. A machine has *finished* a phase when that share of its verdicts has.

| | Measured | The limit, and how it is counted |
|---|---|---|
| **The job** | | |
| Timely coverage | **77.1%** | 99%, the brief's. The last full run had 85.8%; the cloud took 10.5% of this one's time. |
| A verdict is readable: median; slowest 1%; the last | 1.06 s; 3.4 s; 19 s | About 0.06 s: 18 packets of a server with 370 a second carry a MAC, then four round trips of 2 ms and an fsync. The promise is 2 s, and the rest is spent on purpose, to wake less. |
| ChainWitness's cores | **660**: programs 196, taps 290, verifiers 139, ledgers and gateways 35 | About 160, so 4.1 times the limit. 62 for 8 points at 305 ns and 70 ns to verify; 90 for 100 wake-ups a server at 150 µs; 5 for 210,000 verdicts/s on five replicas at 5 µs. All are estimates, and all but the last are a study's, not our runs. |
| **Phases,** in ms | **All verdicts: median; p90; p99** | **A machine's median, and its p99: half of the 235 machines; 90%; the last** |
| The MAC has been carried (of those confirmed) | 432; 1,104; 1,572 | 497; 809; 1,303, and 1,596; 1,694; 1,736 |
| The logs are pulled and judged | 974; 1,969; 3,475 | 950; 1,844; 2,835, and 2,586; 4,758; over 10,000 |
| A majority has saved it | 1,014; 2,040; 3,837 | 997; 1,884; 2,953, and 2,739; 4,868; over 10,000 |
| The tenant has read it | 1,057; 2,056; 3,408 | 1,032; 1,925; 3,080, and 2,245; 4,424; 13,894 |
| **What machines did,** ranked by their p99 | **The first 90% (212)** | **The last 10% (23); the 21 control machines** |
| Computing, % of CPU time: user; system; softirq | 20; 19; 13 | 19; 22; 13, and 16; 19; 5 |
| Of that, in cores: programs; taps; verifiers; the lab | 0.84; 1.20; 0.56; 1.20 | 0.81; 1.58; 0.86; 0.90, and ledgers 1.44, gateways 0.24 |
| Waiting for the cloud to give the CPU back, % | 8 | **27**, and 15 |
| Waiting for the next packet or poll (idle), % | 39 | 19, and 39 |
| Threads of taps and verifiers that wait for a core | 6 | **34** |
| Their wake-ups a second | 11,000 | 15,300 |
| On disk: % of CPU time waiting; % of time busy | 0; 1 | 0; 0, and 6; 36, writing 49 MB/s |
| Sending, MB/s | 2 | 2, and 14. The tunnels took 3 to 9% of CPU time on seven machines that we profiled. |
| **Why the last were last** | | A slower machine. All 23 lost 11% or more to the cloud. None had more work or a fault, and saving and reading add only about 40 ms each. 17 were machines of 50 quiet servers. |

The first three phases are the verifiers' own histograms, whose coarse buckets overstate a p99 past 2 s. The last is the readers'. The rest is from `/proc`.

**Coverage follows stolen time,** with a correlation of -0.96 among the busy machines and -0.83 among the quiet ones. These are medians.

| Machines | Stolen | Count | Idle | Path's jitter | MAC carried; judged, ms | `timing_noise`; `too_few_carriers` | Timely coverage |
|---|---|---|---|---|---|---|---|
| One server, 195,000 packets/s | Under 2% | 13 | 60% | 1.0 ms | 196; 766 | 0; 0% | 100% |
| | 2 to 5% | 25 | 55% | 1.1 | 315; 799 | 0; 0 | 99.9 |
| | 5 to 10% | 26 | 51% | 1.6 | 364; 887 | 4; 3 | 92 |
| | 10 to 20% | 32 | 41% | 3.3 | 726; 1,223 | 16; 10 | 72 |
| | More | 21 | 26% | 19 | 1,129; 1,896 | 56; 19 | 17 |
| 50 servers, 370 packets/s each | Under 2% | 23 | 37% | 1.2 | 407; 837 | 4; 0 | 95 |
| | 2 to 5% | 30 | 33% | 2.1 | 472; 901 | 7; 1 | 92 |
| | 5 to 10% | 37 | 29% | 8.9 | 553; 1,018 | 16; 2 | 81 |
| | 10 to 20% | 19 | 23% | 25 | 634; 1,265 | 38; 3 | 56 |
| | More | 9 | 14% | 23 | 781; 1,873 | 71; 4 | 22 |

No finding was false, no harmed block was clean and no verdict was lost. Of 121,351 deeds, 159 were excused by a tap's gap and the rest were told. The checker's only objections were 66 packets out of order ([N1686](bugs/N1686-stalled-cpu-reorders.md)).

## What it says to do

1. **The tail is the timing channel, and not the verifier or the ledger.** Of the 23% that was not covered, 22 points were `timing_noise` or `too_few_carriers`. A MAC that fails also keeps its verdicts waiting for 1.65 s, which makes them late. A machine that loses a tenth of its time is clean for the other nine tenths, so a reader that sets stalls aside should lose about a tenth of its bits. This work cannot be moved or repeated, since it is the packets' own timing.
2. **Quiet servers are busy with waking.** One with 370 packets/s takes 0.067 cores, which is 180 µs a packet, and wakes 390 times a second. Those servers carry 9% of the packets for about two thirds of the cores. Their threads also queue for cores while a third of the machine is idle, which we take to be many waking at once. That queue is itself jitter. So give each less to do.
3. **Their programs cost 56 µs a packet.** The profile shows the tagger's walk over all interfaces (`sweep_device`), of which the lab's 50 servers share many.
4. **A busy server costs 7 µs a packet,** against 2.5. Programs and taps have four fifths of it.
5. **The ledgers have room,** but write 1 GB/s for 210,000 verdicts/s. That is 4.9 kB a verdict over all replicas, and their disks are busy a third of the time.

**What made it easier than a real fleet.** 91% of the packets were on 117 servers, in trains, and 3% of the chains crossed machines. **What made it harder:** 50 servers shared 8 cores with the lab, and the lab's own links stand still when the cloud takes their CPU.

[The last full run](fleet-with-faults.md#where-the-time-went) has the same tables after all of this round's work.

## After the first speed work

The full size was not run again, since a run takes over a third of what we may borrow, and the run with faults is still to come. These are three alternating runs of the released ee3e5331 and of 73e7c63a, on 32 idle EPYC cores.
In the later one's first run the CPUs waited 57 s for the host, against 0.2 to 11 s in the others. Its typical servers have one witness node and not three, which is a change of the lab, and [most of the taps' gain](cheaper-taps.md).

| | ee3e5331 | 73e7c63a | The limit |
|---|---|---|---|
| 20 typical servers: thousands covered a core | 26.0, 23.2, 26.8 | 27.7, 35.1, 36.1 | About 160 |
| Cores: programs | 1.07, 1.13, 1.00 | 0.80, 0.53, 0.57 | 0.10 |
| Taps | 1.39, 1.52, 1.29 | 1.43, 1.13, 1.18 | 0.41, with all wake-ups |
| Verifiers | 0.68, 0.69, 0.61 | 0.55, 0.43, 0.44 | 0.01 |
| Ledgers | 0.22, 0.21, 0.18 | 0.24, 0.20, 0.21 | |
| Timely coverage, % | 99.99, 100, 100 | **99.5, 99.8, 99.9** | |
| Packets held, % | 4.2, 5.1, 4.0 | **15.0, 3.8, 5.0** | |
| One server, 100,000 single packets/s: thousands a core | 56, 64, 64 | 82, 104, 92 | 400 |
| Cores: programs; taps; verifier, in the median | 0.65; 0.49; 0.31 | 0.33; 0.39; 0.23 | 0.12; 0.13; 0.01 |

**What stands in the way.** A typical server is still 4.5 times its limit, and its taps are half of it. They wake for each of about 20 verifiers' pulls, which come 4 ms apart so that no packet in flight holds a run back. [One thread for them all](cheaper-taps.md) therefore spared nothing.
The leaner plans held no fewer packets here, though they did on four servers ([holding-less.md](holding-less.md)), and a few more blocks read `timing_noise`. We have not traced either.

At 1170c9c7, in three runs with no old version between them, a busy server in trains covered 120, 103 and 107 thousand a core (76 to 98 at ee3e5331, on another machine). [The manual](../docs/performance.md#real-clients) has the clients and the overload from the same runs.
Full-speed TCP read 0, 52 and 56% clean in three runs of six, which we have not traced.

## After the second

These are three alternating runs of ee3e5331 and 86f753ec, on 32 idle EPYC cores, with no wrong verdict. The full size was again not run: it is kept for the run with faults. [Thirty machines](reference-placement.md) were, before this work.

| | ee3e5331 | 86f753ec | The limit |
|---|---|---|---|
| 20 typical servers, with three witness nodes each: thousands covered a core | 26.7, 30.7, 25.7 | 39.9, 43.1, 39.3 | About 160 |
| With one | | 44.6, 43.9, 47.3 | |
| Cores, in the median, with three: programs; taps; verifiers; ledgers | 0.99; 1.34; 0.62; 0.18 | 0.55; 0.96; 0.37; 0.17 | 0.10; 0.41; 0.01 |
| Packets held, %, with three; with one | 4.4, 4.0, 4.5 | **10.8**, 3.1, 3.3; 4.0, 2.9, 3.2 | |
| 100,000 single packets/s: thousands a core | 61, 76, 65 | 86, 103, 94 | 400 |
| 300,000 in trains | 96, 106, 95 | 122, 131, 109 | 400 |

So the product's own gain on a typical server is about a half, and the lab's one witness node adds a tenth. It is still 3.5 times its limit, and [its taps are nearly half of it](fewer-wake-ups.md).
**Two of the clients' figures got worse,** and we have not traced them. TCP beside a carrier keeps 49 to 60% of its rate, where it kept 71 to 77 while it overflowed the rings. A lone UDP flood read 53 and 60% clean in two runs of three.

**Stolen time, on real programs.** These are timely coverage in %, at eba5e3e6 and 7a7215c8 in turns, which differ in no work on this. The cloud stole time of its own, so the runs are sorted by how long the machine's CPUs waited for it.

| The CPUs waited, s | 0.4 | 11 | 49 | 174 | 302 | 466 |
|---|---|---|---|---|---|---|
| Typical, `--steal 0.1` | 99.9 | 99.0 | 99.0 | 98.9 | 100 | 56 |
| Typical, `--steal 0.33` | 98.6 | 99.7 | 93 | 91 | 25 | 30 |
| Single packets, 0.1 | 97.5 | 100 | 100 | 100 | 99.1 | 100 |
| Trains, 0.1 | 95.6 | 99.7 | 99.4 | 1.4 | 1.5 | 4.7 |
| Three busy servers, none | 99.2 | 98.9 | 0 | 0 | 98.7 | 0.1 |

Every deed was told, but for 12 that overflowing taps excused. With a third stolen, readers were current within 2.1 s. Servers that take trains do not degrade gently: past some point all their verdicts are late at once.
Three of eba5e3e6's runs reordered a packet or two ([N5600](bugs/N5600-wrong-verdicts-once-in-singles.md)), and one of 7a7215c8's told a deed twice ([N6650](bugs/N6650-count-tells-a-change-twice.md)).

## At the end of the round

These are three alternating runs of ecedb3d, the first version that did the main job, and of c134ef7f, on 32 idle EPYC cores, with no wrong verdict. ecedb3d has only inline taps and an older lab, so the two are not like for like.

| | ecedb3d | c134ef7f |
|---|---|---|
| The CPUs waited for the host, s | 0.2, 13, 72 | 0.6, 0.7, 26 |
| 20 typical servers: thousands covered a core | 8.0, 7.2, 6.1 | 46.9, 47.3, 31.5 |
| Timely coverage, % | 99.6, 99.4, 74 | 100, 100, 100 |
| A busy server: thousands covered a core | 6.6, 5.0, 7.9 | 127, 48, 118 |
| Timely coverage, % | 4.9, 4.6, 5.8, of the 224,000 to 271,000 packets/s that its lab could offer | 99.4, **45**, 99.8 |

**Two figures are worse than at 86f753ec, and we have traced neither.** A typical server holds 9 to 11% of its packets, where it held 3 to 4. And one busy run covered 45% on a quiet host. Parking and the keeper came between, and no step was timed by itself.

Three more runs, of 2c4c9f82 in turns with ee3e5331, show that the busy server's miss is [a regression](bugs/N7406-busy-server-loses-coverage-at-times.md). None had a wrong verdict, and the CPUs waited 1.2 s for the host at most.

| Thousands covered a core, and timely coverage in % | ee3e5331 | 2c4c9f82 |
|---|---|---|
| Typical, with three witness nodes before and one now | 28, 27, 21; 100 | 43, 38, 39; 99.95 or more |
| Its packets held, % | 4.3, 3.8, 15 | 10, 4.6, 8.5 |
| Single packets | 69, 64, 61; 99.9 or more | 101, 75, 101; **97.7**, 99.9, 100 |
| Busy | 97, 90, 87; 99.7 or more | 124, **26, 83**; 99.6, **36, 89** |

## After the work on quiet and busy servers

The full size was not run. These are three alternating runs of 144d76e4 and 69ffc928, on 32 idle EPYC cores, with no wrong verdict; the cells are their medians. The CPUs waited 2.1 s for the host at most.

| Before; after | 20 quiet servers on 4 cores | 20 typical | One busy, in trains | One in single packets |
|---|---|---|---|---|
| Timely coverage, % | 99.6; 99.8 | 99.97; 100 | 99.7; 99.9 (six runs, from **98.4**) | 99.97; 99.7 |
| Cores | 1.31; 0.89 | 1.97; 1.72 | 2.41; 2.45 | 0.99; **1.05** |
| The limit, as counted above | 0.22, for taps and verifiers | 0.5 | 0.75 | 0.35 |
| Programs | 0.22; 0.18 | 0.56; 0.52 | 0.54; 0.51 | 0.32; 0.33 |
| Taps | 0.72; 0.39 | 0.85; 0.66 | 1.12; **1.21** | 0.37; 0.39 |
| Verifiers | 0.26; 0.22 | 0.36; 0.35 | 0.57; 0.54 | 0.21; 0.18 |
| Ledgers | 0.11; 0.09 | 0.16; 0.17 | 0.18; 0.18 | 0.10; 0.10 |
| Packets held, % | 36; 19 | 9.4; 3.0 | 23; 6.7 | Under 0.1 |
| **Phases:** the MAC is carried, median and p99, ms | 383, 1,495; 293, 1,140 | 164, 872; 233, 982 | 367, 1,150; 205, 965 | 361, 1,126; 372, 1,145 |
| It is judged | 803, 1,840; 717, 1,498 | 850, 1,518; 857, 1,635 | 839, 1,499; 847, 1,676 | 842, 1,656; 930, 1,712 |
| It is saved | 884, 1,868; 791, 1,645 | 903, 1,643; 912, 1,660 | 877, 1,572; 877, 1,696 | 899, 1,680; 941, 1,716 |

A verdict mostly waits, on purpose, for its round's end and the next sweep. The slowest wait for a blocked packet to be overtaken, and then for a poll. No server is within twice its limit.
[Quiet and typical servers](one-sweep-a-beat.md#what-stands-in-the-way) are busy with waking and with cold caches, and [single packets](single-packets-again.md) with the programs and the taps' reading.
