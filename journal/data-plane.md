# The data plane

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

**The target is missed.** That is 45,000 packets/s a core around the functions and 56,000 linked. The cost follows the
messages, at about 14 us each with all else counted in, and at this rate a message holds five packets. Messages a
second stop growing at nine a tick, so a busier tap is cheaper for each packet; we have not measured one here.

Where the threads run matters as much as the tick. The same linked run took 1.60 cores when spread over twelve CPUs,
1.14 on two and 0.76 on one, presumably because each buffer is otherwise filled on one CPU and freed on another. On one CPU the
clean share fell from 0.87 to 0.68. Running a host's taps as one thread would have that saving without the contention, and
is the next thing to try. Connected sockets would save the route look-up, 5% of the profile, for a socket to each next
hop; we did not build that.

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

All of a tap's chains share one socket, so a flood that overflows it costs the others packets and coverage too.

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

The first version drove the verifier from the simulator's clock, which stood still while it worked, and most trials
got no verdict. It now runs on the real clock.

## A real function

`lab/netns/prove.sh` sends dnsperf, three sipp calls and iperf3 both ways through the kernel's VXLAN and a stateful
nftables firewall. In two runs 99.7% and 98.1% of about 42,000 packets were in clean blocks, and the rest had too few
carriers. The policy drops equalled the firewall's own counter, and all 25 packets led around it were named as a reroute.

A witness trusts its return port: whoever can reach it can pass off a blocked packet as one that the function let
through. A check of the source address would stop nobody who controls a link, so the guide closes the port by interface.
