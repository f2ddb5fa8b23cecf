# N1645: TCP at full speed does not read clean

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), with `lab/netns/speed.sh` on a quiet machine. Another gave the class.

**How it showed.** In 12 of 12 turns, no packet of one or 16 streams was in a clean block. Release 0.4.0 had under 10% (not our own run).

**Causes.** These are from single runs on a shared machine, beside a carrier, at a load under 5 unless another is given. One stream was 0.6 to 1.1 million packets/s.

1. *The small ring overflows at the start.* Its 32 MiB last a witness 13 ms. All three witnesses shed the chain 0.7 s into the first transfer.
   In a trial whose rings had 256 MiB from the start, no tap shed it in four runs. We did not keep that, since it would cost every server 1.2 GiB more.
2. *The verifier is too slow for one such chain.* In that trial it shed the chain 0.6 to 1.6 s into each of six transfers, even the one of 5 Gbit/s. The shed also spoils the block that is open, so only the first 0.45 s read clean.
3. *A shed chain does not come back.* Near a gap the sieve takes nothing, so every packet is counted and recalled at each hop. `Recall::count` led those profiles.
   The verifier falls behind again, and sheds again. No transfer that followed a shed had a clean packet.
4. [N1620](N1620-backlog-reads-as-a-bypass.md), which is fixed.
5. *A chain that turns to bulk just after it starts holds 4 to 37% of its own packets.* After 10 s of pings it held 0.01%.

We had guessed that the taps were the limit. With large rings they were not.

With large rings and the shedder's limit of lag raised to 30 s, 1.3 million packets of one stream read 100% clean. That was at 2.9 Gbit/s, under a load of 27.
The verifier's five busiest threads then took about 2.1 µs a packet, and a chain of 10 Gbit/s leaves 1.1 µs. `memmove`, page faults and the freeing of pages took more of that than the sieve did.
We suspect queues that shrink and grow again in each turn (`pop`, in both `Log::sift` and `Log::trim`), but did not trace it.
With large rings and glibc's trimming turned off, 5 Gbit/s read clean for 2.7 s before it was shed, in one run at a load of 10. The page faults stayed.
A trial in which only `Log::trim` kept its room timed out on a busy machine, and was not kept.

**The script flattered us.** A shed chain's packets are in no verdict's count, and it divided by the verdicts' packets. So one turn read 58% clean where about 14% of its packets were. It now divides by all that passed the tagger.

**Not done.** The highest rate that reads 99% clean is not known. In one run on four cores, 1 Gbit/s read 100%. An earlier run through `nat` counted 2.4 million `no_evidence` packets for about 0.9 million sent. In three runs of that command, at a load of 15 to 40, verdicts counted 0.3 to 0.9 million of 2.1 million sent, and none was clean. So that excess is neither repeated nor explained.

**Since then** the first cause has been traced to [the making of the large rings](../making-rings-out-of-the-way.md), which kept the readers off their cores. With that mended, three runs of five read 100% clean, at 6.7 to 8.1 Gbit/s.
The others read 69 and 13%, each after a stall of some 30 ms while rings were still being made. With a likely cause of those mended too, five of five read 100%, at 6.6 to 8.7 Gbit/s.

**Closed** by another developer (a model). On [a quiet machine](../what-clients-keep.md), one stream at full speed read 100% clean in nine transfers of nine, at 5.1 to 6.6 Gbit/s, alone and beside a carrier. Six of six had at `86f753ec`.
10 Gbit/s has not been shown, since the tapped path does not give that. Sixteen streams were not run again, and on a busy machine a stall still overflows a ring. What is left through `nat` is [U36](U36-bulk-traffic-first-seconds-overflow.md).

**Test.** That script, which measures speed and so is not in the suite. No test can be expected to fail under this id: whether a verifier keeps up with a million packets a second turns on the machine and its load,
and the simulator does not count CPU. The first cause alone does not turn on speed, and `WatcherTest.Open_U36_*` shows it.
