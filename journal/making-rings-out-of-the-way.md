# Making large rings out of the readers' way

**The problem.** One TCP stream at full speed read clean in three runs of six ([N1645](bugs/N1645-full-speed-tcp-is-not-clean.md), [U36](bugs/U36-bulk-traffic-first-seconds-overflow.md)). A developer (a model) made these runs,
with `CLIENTS=tcp_1 SECONDS_EACH=3 lab/netns/speed.sh`, on ten cores that nothing else used, of a virtual machine whose other cores had a load of 40 to 60. Untapped, the stream had 7 to 12 Gbit/s.

## The cause

Every failed run first overflowed a ring 0.25 to 0.5 s into the transfer, and was then shed. We sampled each thread's running and waiting time every 40 ms. The readers needed a third of a core each, and **waited 30 to 90% of the time**.
The five threads that make the large rings had the taps' five cores, though at nice 19.

| To make one bank of 8 MiB | ms |
|---|---|
| Of pages that the machine has used before | 0.3 |
| Of pages that its host has yet to provide | 26 |

Linux runs nothing else on that CPU meanwhile (`preempt=none`), and a witness's small ring lasts 13 ms at 10 Gbit/s. So the cure for overflow caused it, and whether a run was clean turned on which pages it got.

## Options

| Option | Outcome |
|---|---|
| Touch the pages first, where the thread can be preempted, and free them | Anonymous, huge and pipe pages were tried. The bank got other pages, and still took 26 ms. |
| Smaller banks | Each needs 0.55 MiB for a frame that runs past its end. Reasoned. |
| One ring at a time in each process | Built first, and clean in none of three runs. The script's taps are five processes. The commit is "Make one large ring at a time". |
| Never grow | Clean here, but any stall of 13 ms loses packets. On eight cores it read 7, 73 and 0% clean. |
| 128 MiB from the start | 411 MB on a typical server, against an aim of 128. |
| **All of a machine's taps make theirs on one CPU, and their readers keep off it meanwhile** | Built. It needs no lock: each takes the last CPU that it may use. |

A tagger's and an exit's large rings are also half a witness's now, since they have each packet once. A server's rings take 650 MB at 10 Gbit/s, where they took 930. That is by arithmetic, and without the logs.

| In turns | Clean, % | Share of the untapped rate, % |
|---|---|---|
| eba5e3e6 | 0; 0; 0 | 53; 105; 71 |
| One ring at a time | 0; 0; 0 | 61; 77; 88 |
| **On one CPU**, in a later series | **100; 100; 100** | 78; 74; 73 |
| Never grow, in that series | 100; 100; 100 | 88; 89; 77 |
| 128 MiB from the start, in that series | 45; 100; 100 | 83; 98; 71 |

The first two rows were shed, which makes the taps cheap. The last three also had a second more between the taps' start and the transfer, and each has the prefetch below.
The stream had 6.7 to 8.1 Gbit/s, and up to 8.9 in the last two rows. **10 Gbit/s was not shown,** since the path hardly gives that untapped.

**Two later runs were worse.** After DNS and a UDP flood, as the scoreboard has it, the stream read 69 and 13% clean, at 6.9 and 9.5 Gbit/s, which was 85 and 86% of its rate. Each had a witness's overflow of about 30 ms, 1 to 2 s in.
The flood kept 88 and 92% of its rate, and was all clean.

**Those stalls lasted about as long as one bank takes.** Five threads now shared a CPU, and we guessed that one lost it inside `MAP_POPULATE`, with its process's memory locked. So each page is now touched from user space. The lock itself was not traced.

| In turns, at 6.6 to 8.7 Gbit/s | Clean, % | Share of the untapped rate, % |
|---|---|---|
| With `MAP_POPULATE` | 100; 100; 66; 100; 57 | 76; 84; 67; 74; 65 |
| **Without** | **100; 100; 100; 100; 100** | 82; 75; 78; 71; 65 |

The aim of 80% is missed. The scoreboard's order of clients was not run again.

One transfer in six still overflows so. [Three later cures](thrifty-macs.md#the-first-seconds-of-a-stream-still-overflow) lost.

## What stands in the way

- **Growing costs about ten points of a 3 s transfer here,** and takes 3 to 4 s, during which the small ring must do. With pages that the machine has used it takes a tenth of that. We did not trace how it slows the stream from another core.
- **With rings that stand, the stream keeps 71 to 98%,** with a median of 85. In a profile the copy is 7 to 10% of the busiest function's core, so the floor is about 90%. Holds take the rest, at 0.3 to 0.9% of the packets.
- **One run with 128 MiB overflowed,** and was not traced. A ring of any size only outlasts a stall of some length.
- **Three cores for the taps and the verifier are too few.** With 128 MiB from the start, runs on eight cores read 83, 38, 0, 6, 0 and 0% clean. At 2.9 Gbit/s on four busy cores a packet cost 0.95 µs at a witness whose function may drop,
  0.48 at another, 0.35 at the tagger and the exit, and over 1 in the verifier. The profile is flat: digests have 15 to 23%.
- **Through `nat`, `normalize` and `reject`,** 1 Gbit/s read 100% clean and 5 Gbit/s 0%. At 1 Gbit/s on busy cores, the two witnesses with permissions took 5.6 and 4.6 µs a packet, so each has room for about 2 Gbit/s.
  They write out, copy and hash each segment several times. To tie a merged frame once, and not each of its segments, is the next step. It was not built.
- **A shed chain stays so for 2 s,** and its verifier then only counts. So one overflow costs a short transfer all its coverage.

A witness now fetches a packet's word of its filter of old names as the packet enters. In single profiles that filter had 7 to 9% of such a witness's samples before, and 3% after, but `Witness::enter` rose to 5%. So it may gain little.

## A lone chain's DNS

We logged each plan under dnsperf at 2,000 queries a second. The path's jitter was 46 to 67 µs, which calls for holds of 0.32 to 0.4 ms. Yet the second and third MACs held for 1.9 ms: the first had cost 53 bits, just over the 51 that count as cheap,
and that ended the rule for quiet paths. One dear MAC now only doubles such holds. `bench neighbours` gave the same figures with both at 50, 120 and 200 µs of jitter, with and without stolen time.

What is left in a run of 3 s is its start. The first 16 ms meet a slow chain's plan, of 2.9 ms, and the first MAC has 0.9 ms since no jitter has been measured. We reckon that those alone hold about 1% of the run's queries for over 0.5 ms.
Two runs afterwards gained 0.56 and 4.0 ms at p99, and two before 1.2 and 1.1. So **no gain is shown,** and the aim of 0.5 ms is missed. The run of 4.0 ms held 4% of its packets, and was not traced.
