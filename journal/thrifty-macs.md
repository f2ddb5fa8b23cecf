# What a lone chain pays for its MACs

**The problem.** One TCP stream kept about 72% of its rate, against 80 ([Q1](bugs/Q1-watched-tenant-keeps-tcp-rate.md)). A developer (a model) ran `lab/netns/speed.sh` on ten reserved cores of a busy machine.
The untapped stream moved between 7 and 12 Gbit/s, so ratios of single runs say little.

## What the holds cost

So we let plans take turns of 0.3 s within one transfer, and counted its packets. Each but the first closes the gate for a tenth of the time, and each had six or seven turns. Untapped, the stream had 10.6 Gbit/s just before.

| Hold, µs; spells a second | TCP: thousands of packets/s | Bits read a second | UDP flood: the same | Bits |
|---|---|---|---|---|
| Next to none | 748, which is about 8.4 Gbit/s | | 106 | |
| 384; 250 | 600 | 333 | 102 | 52 |
| 640; 150 | 629 | 198 | 98 | 75 |
| 896; 100 | 630 | 176 | 101 | 76 |
| 1,408; 70 | 645 | 185 | 100 | 25 |
| 2,560; 39 | 592 | 196 | 98 | 48 |

**With no holds the stream keeps about 79%, so that is this path's floor.** In a profile, the copy into the ring took 8 to 10% of the two busiest cores, at 19 GB/s, and the rest of the programs 4 to 5%.
**While a MAC is sent, it loses 14 to 21% more,** whatever the holds' length. And MACs were sent for about 70% of the time, though their bits took 40%: they went on until a report came.

## Thrift

A bulk chain whose MACs are cheap now sends what one is likely to cost, and then holds nothing. Its round does not end until a report confirms the MAC, and a report can ask for more. In a trace it sent for 0.1 to 0.15 s of each round.

| In turns, 3 s each | Untapped, Gbit/s | Before | Thrifty |
|---|---|---|---|
| The stream alone; only this step differs | 11.6; 11.0; 9.2; 10.7; 12.1 | 7.8; 7.8; 7.5; 7.4; 8.0 | 8.1; 8.2; 7.1; 8.1; 7.0 |
| After DNS and a flood; against 3a0bbda8 | 9.2; 9.4; 10.6 | 7.6; 7.1; 9.5 | 7.4; 6.9; 8.1 |
| Its packets held, % | | 1.1; 2.3; 2.7 | 0.8; 1.7; 0.5 |
| The same, as it landed | 8.9; 9.6; 10.5 | 6.3; 7.0; 7.1 | 8.4; 7.1; 7.7 |
| Its packets held, % | | 3.9; 2.0; 2.0 | 1.4; 1.2; 0.4 |

So the median share went from 71% to 75%, but thrift won only six pairs of eleven: **the gain in rate is within the noise.** The table above predicts 4 to 6 points. The target of 80% is missed. Five of those 22 transfers overflowed, as below, which makes the taps cheaper.

**What went wrong.** The first form was thrifty with no verifier too. A MAC that an heir reads after a failover would have had no margin, and no way to get more. An older test of regrouping showed it by its count of spells. It now takes a report in the last second, and waits 0.35 s at most.

`sendfile` kept 64 to 75% of its rate, and 61 to 82% with 3a0bbda8. The first tap must [copy such a frame twice](bugs/V904-sendfile-accuses-a-link.md), and we know of no cheaper call for that. We did not profile it.

## The first seconds of a stream still overflow

With the usual mapping of rings, 7 of 45 transfers overflowed a small ring while the large one was being made, and then read 19 to 77% clean. We traced the scheduler in twelve transfers, and saw a reader stopped in three ways:

| The reader waited for | ms |
|---|---|
| The process's memory, in `mmap`. We take the holder to be the thread that makes the ring, which has the lowest priority. | 10, 69 |
| A grace period in `open`, while the banks' descriptors lengthened the process's table | 8 to 41 |
| Its own move off the CPU on which rings are made | 12 to 48 |

| Trial | Overflowed | The usual mapping, in turns |
|---|---|---|
| The reader maps the banks (2edddc8d) | 6 of 9 | 1 of 6 |
| It also faults their pages in, while its ring is near empty (86938891) | 7 of 14 | Not in turns |
| A second thread maps them at the reader's priority, and descriptors are reserved at the start ("Map a large ring on a thread that keeps its priority") | 5 of 9 | 0 of 9 |

**All three lost, and were taken out.** The first assumed that Linux maps a bank's pages at once; it does so as they are touched. The others move that work to the readers' cores, just as they are busiest with a growing heap. That is our guess at why.
The worst runs are those in which the host must first provide the pages, at 26 ms a bank. To reserve the descriptors was not tried by itself.

## The lone flood

It kept 76 to 97% of its rate in six runs, with a median of 93, and 3a0bbda8 kept 84 to 125%, with a median of 90. Five runs were all clean and one 82%; all six of 3a0bbda8's were clean. Six runs cannot tell those apart, but thrift does cost a dear MAC about 0.1 s.
Two more runs, on eight cores that the whole test suite also filled, read 78 and 94% clean. They had no pair.

In the run of 82%, one MAC sent 696 bits with the gate closed 30% of the time, and **none was read.** The flood keeps 768 packets on their way. While they stand in a function's queue, a spell of at most 128 cannot empty it, so the exit's times do not depend on the MAC. That is the [stated limit](../docs/internals/timing.md#limits) of a full link, and no plan cures it.

## A lone chain's round trip

| DNS at 2,000 queries a second: added at p99, ms | 3a0bbda8 | Now |
|---|---|---|
| Over 15 s | 0.19; 0.40 | 0.33; 0.32 |
| Over 3 s | 1.1; 0.7; 0.6 | 3.2; 0.8; 1.9 |
| Over 3 s, later; one round whose untapped p99 was 3 ms is left out | 3.9; 0.02 | 3.0; 0.7 |

**A steady chain meets the target of 0.5 ms, and one that has just turned busy does not.** Nothing was changed for it, but the new build was the worse in four short pairs of five. We take that for chance, and have not shown it. The chain had 40 packets/s before, whose plan holds nearly every packet for up to 2.8 ms.
The tagger takes 16 ms to know a surge, and looks every 20 ms. That is up to 70 queries, and 1% of 3 s is 60. Its next second has holds of 0.64 to 0.9 ms, by the jitter of the slow packets.
Fewer marks would cost slow chains their bits. A gate that ends a slow plan by itself, after so many held packets, was not built.
