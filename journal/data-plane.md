# The data plane

[throughput.md](throughput.md) has later work, and a measured floor.

A packet crosses eight tap hops when witnesses stand around three functions, and five when they are linked in. The
target of 250,000 covered packets/s a core allows 4 us for all of them and the verifier. One UDP send on a VM costs
about that. And whatever a tap does to save CPU is jitter, which the timing code must then beat.

All figures are from a shared 32-core AMD EPYC VM with a load average of 17 to 75. Compare them with each other; a
quiet machine will do better.

## What the kernel charges for

A profile of the data threads in `bench taps`, at 100,000 packets/s of the reference mix, put 44% of the whole
process in `udp_sendmsg`, 19% in sleeping and waking, 11% in `recvmmsg` and under 4% in the digest. Sends cost by the
message, and `UDP_SEGMENT` lets a message hold up to 64 datagrams of one size and one shorter one. Padding packets to
a few sizes would fill those, but packets must leave as they came. So a hop sends about one message for each size
in each batch, and the reference mix has nine sizes.

`SizeGrouper` builds the messages. The tagger may reorder a batch across connections, and logs in the order sent. Later
taps keep each chain's order, or the receipts would not add up, and so mostly find the tagger's groups again. At first
the shorter datagram closed its group. Making it a slot that any odd size may take raised datagrams a message from 5.4
to 6.1; the CPU saved was lost in the machine's noise.

## Ticks

`bench taps --tick-us N [--linked]`, 100,000 packets/s over 160 chains, five taps and no lab links. Runs last 5 s, so
the last round, which nothing carries, holds the clean share to about 0.9.

| Tick | Around: cores | Clean | Median transit | Linked: cores | Clean | Median transit | Datagrams a message |
|---|---|---|---|---|---|---|---|
| none: wake on arrival | 2.71 | 0.84 | 1.8 ms | 2.20 | 0.92 | 0.8 ms | 3.6 to 4.1 |
| 100 us | 2.95 | 0.91 | 1.7 ms | 1.94 | 0.87 | 1.0 ms | 4.3 |
| **by load; tagger to 200 us, witness to 300** | 2.07 to 2.19 | 0.90 | 2.7 ms | 1.68 to 1.72 | 0.90 | 1.6 ms | 5.4 |
| by load, both to 300 us | 2.10 | 0.91 | 3.0 ms | 1.49 | 0.90 | 1.7 ms | 6.0 |
| 600 us | 1.55 | 0.74 | 4.4 ms | 1.06 | 0.80 | 2.5 ms | 8.4 |

We began with a fixed 100 us, which saved almost nothing: a loaded turn takes about that long anyway. At 600 us
coverage falls. Now a tick is eight times the mean turn, from 100 us up to a limit, and a tap that gets less than a
packet a tick blocks instead. The tagger's limit is lower because its tick comes out of each carrier's hold. Busy
polling was not tried: it costs a core a tap whatever the load.

That is 45,000 packets/s a core around the functions and 56,000 linked. The cost follows the messages, at about 14 us
each with all else counted in, and at this rate a message holds five packets. Messages a second stop growing at nine a
tick, so a busier tap is cheaper for each packet.

Where the threads run matters as much as the tick. The same linked run took 1.60 cores when spread over twelve CPUs,
1.14 on two and 0.76 on one, presumably because each buffer is otherwise filled on one CPU and freed on another. On one CPU the
clean share fell from 0.87 to 0.68. Running a host's taps as one thread would have that saving without the contention, and
is the next thing to try. Connected sockets would save the route look-up, 5% of the profile, for a socket to each next
hop; we did not build that.

## A lab that can keep a tap busy

The figures in this section and the next are from `bench cluster --servers 1`, in runs of 3 to 5 s on 12 cores kept for
them, while the VM's other 20 had a load average of 50 to 150. That still reached us, as stalls of up to 300 ms: the
same build and seed covered 97% in one run and 63% in another. Trust the cores used more than the coverage.

Offered 300,000 packets/s, the station sent 144,000 at under two cores, with 12 ms of jitter. Its threads were queueing
for the lock around its logic. We weighed three cures:

| Option | Outcome |
|---|---|
| A station for each share of the chains | Not built. It cannot carry one fast chain, and it splits the messages. |
| One thread, with warm caches | Not built. Its system calls alone would fill a core at about 270,000 packets/s. |
| **A thread owns its stages' state** | Built. A packet's record passes along with the packet, and is found without a lock (`Flights`). Reroutes and injections reach another stage through a locked list. |

The mix, the path's model, the ticks and the CPU accounting did not change. Strays now have their own generator, so a
seed places them elsewhere than it did.

| Offered | Sent | Product's cores | Lab's cores | Packets a message | Jitter | Timely coverage | Covered a core |
|---|---|---|---|---|---|---|---|
| 200,000, before | 145,000 | 2.50 | 1.88 | 13 | 11 ms | 61% | 35,000 |
| 160,000 | 154,000 | 2.76 | 2.19 | 7.5 | 0.48 ms | 98.9% | 55,000 |
| 200,000 on 8 cores, two seeds | all | 2.83, 3.14 | 2.30, 2.54 | 9, 10 | 0.8, 1.9 ms | 95%, 70% | 66,000, 45,000 |
| 140,000, two seeds | all | 2.39, 2.65 | 1.90, 2.10 | 7 | 0.42, 0.51 ms | 99.5%, 99.4% | 58,000, 52,000 |
| **200,000**, two seeds | all | 2.60, 2.91 | 2.15, 2.40 | 9 | 0.48, 0.54 ms | 99.1%, 98.8% | 76,000, 67,000 |
| 300,000, five runs | all | 3.47 to 3.70 | 3.05 to 3.24 | 11 | 0.64 to 1.9 ms | 98.8%, 98.1%, 97.2%, 94.8%, 81% | 85,000 to 66,000 |
| 400,000 | all | 4.35 | 3.73 | 18 | 4 ms | 56% | 52,000 |
| 500,000 | all | 4.42 | 3.95 | 21 | over 60 ms | 6% | 7,000 |
| 500,000 on one chain | 489,000 | 3.15 | 3.24 | 22 | 0.67 ms | 100% | 155,000 |

We made 300,000 the default after its first two runs; three more showed that it does not hold 99%, so the default is
200,000. From 400,000 the threads of the lab and of the firewall's witness are about 80% busy, and are slow to catch up after a
stall. One chain costs less than 800 at the same size of message, presumably because its state stays in the cache.

## Where the rest goes

**The tagger never ticked.** A quarter of its profile was `ppoll`, mostly setting timers, and changing its tick changed
nothing. The pacer counted only packets as work. Sources send every 400 us, so most wakes were for a carrier and brought
no packet; the pacer took that for a quiet tap, and went on waking for each carrier. Deadlines now count too. At 160,000
packets/s the tagger fell from 0.87 cores to 0.50, and its messages grew, which every later hop gains from.

At 80,000 packets/s, in alternating runs on three seeds, with the new station and the taps' prefetching in the later build too:

| | Cores | Tagger | Witnesses | Covered a core | Timely coverage |
|---|---|---|---|---|---|
| Before | 2.72, 2.68, 2.68 | 0.73 | 1.28 | 27,600, 29,000, 29,000 | 90.9%, 98.3%, 94.4% |
| After | 2.29, 2.22, 2.32 | 0.40 | 1.20 | 35,700, 34,900, 34,400 | 99.2%, 98.1%, 96.8% |
| After, with jemalloc | 2.27, 2.29, 2.10 | 0.40 | 1.18 | 35,200, 34,200, 38,400 | 97.2%, 99.2%, 98.3% |

| Also tried | Result |
|---|---|
| Are trains split on the way? | No. Packets a message at the seven stages were 10.2, 10.6, 10.5, 10.8, 10.7, 10.9 and 10.3. The tagger's turn fixes the size for the whole chain. |
| Tagger's tick of 400 us | 9.0 packets a message for 7.5, but only 3% less CPU, and p99.9 of added delay rose from 3.6 to 3.7 ms. Not kept. |
| Tagger 800 us, witnesses 400, exit 1,000 | 25% less CPU, but p99 of added delay was 4.8 ms, well over `max_delay`. Not kept. |
| Witnesses' tick of 150 or 450 us | 1.18 and 1.10 cores for 1.23, in one run each. Waking is only 3% of a busy witness. Not kept. |
| Sending a received train from where it lies (`UdpSender::lend`) | Kept, for the trailer chain too. `memmove` left the witnesses' profiles, where it had been about 2%; the runs cannot resolve that. |
| jemalloc; huge pages through it or glibc | Within the noise, as above and at 250,000 packets/s. Not linked. |
| Connected sockets | Not built. Routes and IP ids are 4 to 7% of a tap, and a witness must send to its function from the port that it listens on. |
| Ticks on a shared grid | Not built. It would save wakes, which are cheap by now, and no messages. |

**The targets were missed:** 76,000 packets/s a core at best with 99% coverage, against 250,000, and 2 million on 32
cores was not run. Half or more of a witness is the kernel's UDP path, in a flat profile, for about ten messages a tick at
each of eight hops. Only a way around those sockets, such as AF_XDP, or fewer hops, as with linked witnesses, would remove that.

Wrong answers turned up at 500,000 packets/s; [overload.md](overload.md) has their causes.

## Larger messages

These figures are from `bench cluster --servers 1 --seconds 5`, on 12 cores of the shared VM. Its speed drifted by a third
within minutes, so only neighbouring runs compare. A load that misses the second-level cache took 185 ns there, and one from
another core 120 to 320 ns. A turn's packets flush that cache, so the profile is flat: nothing is over 9% of a tap.

We had believed that the sources' tick sets the size of a message. Doubling it raised that only from 11.2 to 12.4 packets.
Counting showed why. The tagger holds 44% of the mix, so each of its 3,300 turns a second releases nearly every size, and
makes eight messages. Its turns are what must be fewer. That had failed before because a packet's wait for the turn came on
top of its hold. A hold now counts from the kernel's stamp, so the wait is part of it.

| Tagger's tick, at 250,000 packets/s; three seeds | Packets a message | Product's cores | Lab's cores | Timely coverage |
|---|---|---|---|---|
| 200 us | 9 | 3.40, 3.51, 3.53 | 3.2 | 98.9%, 94.3%, 97.7% |
| 400 us | 13 | 3.13, 3.08, 3.28 | 2.9 | 98.2%, 99.1%, 98.5% |
| 600 us | 16 | 2.86, 2.90, 2.84 | 2.7 | 98.8%, 99.0%, 99.2% |
| **600 us, and the witnesses' 150 in place of 300** | 16 | 2.80, 2.84, 2.86 | 2.9 | 99.0%, 98.7%, 99.3% |

We expected coverage to fall, and it rose, presumably since idler threads add less jitter than the tick does. A tagger's tick
now stretches to five times its work, up to 600 us and a fifth of `max_delay`. At 2.5 times, it did not stretch when the host
was fast, and saved nothing there.

| Also tried | Result |
|---|---|
| Each data thread pinned to a core of its own | 8% less CPU and less jitter, in one run. Not built: which cores are free is the operator's knowledge. |
| A server's taps and station all on one core, or two | No cheaper for each packet, and under 71% coverage. |
| Huge pages | A run seemed 30% cheaper, but that was the host. Alternating runs gave 2 to 10%, and with jemalloc several times the jitter. Not used. |
| Keeping idle cores awake | 6 to 9% less CPU, so cold wakes are not the cause. |
| Sending trains on without regrouping; inlining the logs and the sender; a hash table for absent packets | Kept. Each shows in the profile, and none in the runs. |
| Holding other packets for a window, apart from the carriers | Not built. With so many carriers it would save little over the longer tick. |
| io_uring, connected sockets, AF_XDP, link-time optimisation | Not built. Routes and IP ids are now under 3% of a tap. A witness that is not a hop would not be inline. |

Against release 0.1.0, at 300,000 packets/s in alternating runs on three seeds. The later build also has others' work on the
ledger, the verifier and the timing code.

| | Covered packets/s a core | Timely coverage | Other bytes a packet | Added delay, p99.9 |
|---|---|---|---|---|
| 0.1.0 | 78,301, 83,938, 84,212 | 90.0%, 98.8%, 98.8% | 3.5, 3.3, 3.6 | 5.6, 4.1, 4.0 ms |
| Now | 124,000, 111,400, 116,519 | 99.6%, 99.7%, 99.7% | 3.3, 3.1, 3.3 | 3.6, 4.0, 3.7 ms |
| Now, with linked witnesses at 400,000; one run | 132,885 | 99.5% | 3.1 | 4.4 ms |

With witnesses as processes, 400,000 gave 93 to 94%, so the default is 300,000 a server. **The targets are still missed.** About
half of a tap is the kernel's copies and messages, and the rest is cache misses on each chain's keys and logs. `bench forward`
gave 962,000 packets/s CPU-bound, 66% of the trailer's 1,454,000. Of the other bytes, about a third are Raft's and a quarter the
witnesses', mostly slow chains' receipts at each of ten pulls a second.

## The tagger's own lateness

The first `bench forward` had no clean block at all in its CPU-bound trial. We blamed the verifier's pauses on the
shared thread, wrongly. A turn took 400 us, so carriers left up to 400 us after their time, while the planner allowed
for 100. The verifier could not report that as noise, because it measures from the logged departure. The tagger now
measures how late it releases and plans for it, which brought that trial to 61 to 71% clean. The trials are short, and their
first rounds are planned before anything has been measured.

A data thread also asks the scheduler for a 100 us slice, so that from Linux 6.12 it takes the CPU on waking. We could
not isolate its effect on this machine.

## Owning up to losses

A tap's own loss must be reported before its `through` passes it, or it reads as a drop on a link.

- `SO_RXQ_OVFL` reports an overflow only with the next packet, which may never come. We read `SO_MEMINFO` at each pull,
  and every 20 ms while busy.
- The kernel counts a dropped batch of up to 128 datagrams as one. A lapse therefore gives 128 for each, as an upper
  bound. The same counter takes in datagrams with a bad outer checksum, so a link that corrupts those can turn `drop`
  into `unverifiable`. It cannot make a block clean.
- Stalls are found after the fact, from the kernel's stamp on a batch's oldest packet and the clock after its send. That
  holds wherever the thread was stopped, since pulls are served by the same thread between batches.
- Kernel stamps are on the wall clock. After a step, only one of the old and new offsets puts a stamp between the last
  packet and now, and we take that one.

All of a tap's chains share one socket; [overload.md](overload.md#one-tenants-flood) says how it is shared in a flood.

## Against trailers

`bench forward` turns an entry, three functions and an exit on one thread, with the same sockets for each contender, and
counts that thread's CPU. ChainWitness also pays for its verifier. 64-byte packets, in batches of 256, median of three:

| Packets/s | Plain | ChainWitness | 24-byte GMAC trailer |
|---|---|---|---|
| CPU-bound | 2,352,000 | 901,000 | 1,192,000 |
| Link-bound, 100 Mbit/s | 90,579 | 90,054 (99.4%) | 77,160 (85.2%) |

The link-bound target of 99% is met, with manifests and receipts charged to the link. **The CPU-bound target is missed**:
ChainWitness runs at 76% of the trailers' rate here, and 49 to 67% in other runs. Both hash a packet eight times. The trailer
then forgets it, while we parse it, log it eight times, match it at the firewall and rebuild it at the verifier.

With trains sent uncopied by all three, and a load average over 100, the CPU-bound rates were 2,096,000, 679,000 and
1,166,000, or 58%. The digest and its parser are a quarter of our profile, the kernel two fifths with the probe's share, and nothing else
is over 4%. Runs of ours alone ranged from 560,000 to 843,000, which hid any effect of jemalloc or mimalloc.

The first version drove the verifier from the simulator's clock, which stood still while it worked, and most trials
got no verdict. It now runs on the real clock.

## A real function

`lab/netns/prove.sh` sends dnsperf, three sipp calls and iperf3 both ways through the kernel's VXLAN and a stateful
nftables firewall. In two runs 99.7% and 98.1% of about 42,000 packets were in clean blocks, and the rest had too few
carriers. The policy drops equalled the firewall's own counter, and all 25 packets led around it were named as a reroute.

A witness trusts its return port: whoever can reach it can pass off a blocked packet as one that the function let
through. A check of the source address would stop nobody who controls a link, so the guide closes the port by interface.
