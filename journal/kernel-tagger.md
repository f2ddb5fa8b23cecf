# A tagger that fails open

All runs were on a shared 32-core virtual machine with Linux 7.3, at a load of 50 to 100. At ordinary priority the lab itself ran up to a second
late there, so the cluster runs are under `chrt -r 1`. Take differences under a fifth for noise. Nothing was tuned for CPU.

This is the first design's record. [Holding without harm](holding-without-harm.md) replaced its answers to lateness and to mixed trains.

## The problem

An inline tagger wakes for every packet, and a dead one stops its chains. [Closed spells](closed-spells.md) made the gate small enough for a
kernel program. But a tc program cannot make a packet wait; something else must.

## Who holds the packet

| Option | Outcome |
|---|---|
| A departure time and the `fq` qdisc | The best on paper: no process, no copy and no loss. Our kernel has no `fq`, so it could not be tested, and was not built. It also needs the egress of a device whose root qdisc is ours, and cannot split a train. |
| HTB, closed by a clone that is charged a spell's worth of tokens | Reasoned only. A clone costs what the real packet does, unless its length differs, and no helper shortens an encapsulated frame. |
| The ring carries the frame, and the process rebuilds it | Reasoned only. It would have to know every offload, and would break those that it does not know, such as merged GRE or SCTP's CRC. |
| **A tap device** | Built. The kernel finishes whatever the device cannot describe, and the device vanishes with the process. |

The frame's source address is swapped for a ticket while it is away, since nothing else survives both segmentation and a read. A *clone* goes to the
device, because `bpf_clone_redirect` says when the device has gone and `bpf_redirect` does not. So a kill takes no packet that came after it.

A spell costs two wake-ups. A BPF timer would make that one timer interrupt and one wake-up. On an idle virtual CPU those should cost about the same, and they
would come one after the other at the deadline. We did not try it.

## What is logged, and when

The ring has every frame at its arrival, and the reader stops at one that is still held. Logging held frames as they return would have been simpler. But
after a stall, a marked cell would then be missing from the log, or be dated later, and which cells the verifier bets on would depend on their symbols.

The tagger's logic is the inline one, with two changes: `tick` takes the log's time as well as the clock's, and each new schedule is published at once. A new MAC starts up to 20 ms
later than inline. The gate has no lock. A race can only make it hold otherwise than the log says, and the bound never trusts the gate.

With the first link undoing the holds (`--restamp 200ms`), none of 7,009 blocks was clean at 60,000 packets/s in trains, and none of 459 on a typical server.

## Late or lost

When the process is `max_delay` late the gate opens, and what it holds has been overtaken. Sending those late would break the promise of order, so they are dropped,
and told as a lapse. This is the design's real cost: a stall that an inline tagger shows as delay is here a loss. Here 6 in 10,000 real-time wake-ups were over 3 ms late.

| Change | Before | After |
|---|---|---|
| A thread that is writing counts as alive, for up to 20 ms | `lab/netns/speed.sh` lost 1,900 of 260,000 packets with 16 streams | No block was `tap_overflow`, in one run |
| A standby thread on other CPUs | At 120,000 packets/s, 3 of 5 runs of 6 s lost 55 to 117 packets; coverage 97.0% to 100% | 3 of 8 lost 3 to 66; 97.9% to 100%, and 99.7% on average |
| A lease of 0.1 s on new spells | A spell 2.7 s into a pause was taken | Only one in its first 0.1 s |

The samples are small. Timing each step showed that the long stalls were timers that fired late, which is why the standby helps; it cannot help a thread that stalls while it works.
Dropping only packets whose own connection was overtaken should save most DNS and RTP. It needs the inner headers in the program, and was not built.

## Trains

We guessed that trains of mixed chains would be rare, and held them whole. But the lab's busy source makes nothing else, and each held train puts all its chains behind it:
99.6% of packets went through the process. No helper shortens a frame and keeps it a train. `bpf_skb_change_tail` clears its segment size, and `bpf_skb_adjust_room` leaves the
checksum's offset behind. So the program moves the passing datagrams to the front and lets IP trim the rest, which gave 14% at 120,000 packets/s.

## Bulk TCP

One iperf3 stream over a bridge, with a tagger and an exit. In Gbit/s, one or two runs each:

| Point | Untapped | Tapped | Held at 1 Gbit/s |
|---|---|---|---|
| Plain | 9.6 | 6.8 | 3% |
| VXLAN, held frames cut into wire packets (as before Linux 6.17) | 7.5 | 1.4 | 44% |
| VXLAN, held whole | 7.9, 8.5 | 5.2, 5.2 | 3% |

Cut up, a window took longer to write back than TCP took to send the next, so the queue never emptied. For older kernels, the program could strip the tunnel's headers and put them back.

## Against the inline tagger

`bench cluster --attach kernel`, alternating with `--inline-taggers`. No verdict was wrong in these runs.

| | Kernel | Inline |
|---|---|---|
| **Four typical servers** (`--rate 16800 --chains 27 --servers 4`), two runs, before the standby | | |
| Cores of one tagger: process; program | 0.041; 0.013 | 0.17 |
| Covered packets/s a core, whole cluster | 21,800, 22,500 | 14,100, 15,100 |
| Timely coverage, % | 99.5, 99.4 | 100, 100 |
| Held, % | 13, 12 | 11, 14 |
| Source to first link, µs: median; p99 | 16; 2,940 | 72; 2,900 |
| **120,000 packets/s in trains** (`--chains 192 --servers 1`), six runs and two | | |
| Cores: process; program | 0.31 to 0.37; 0.12 | 0.32 |
| Timely coverage, % | 99.6 to 100 | 100 |
| Held, % | 13 to 15 | 14, 15 |
| Source to first link, median µs (78 untapped) | 97 to 117 | 532, 556 |

- **The share held misses its 10%.** It is the same inline, so it comes from the plans and the path, and not from this design.
- **The tagger takes 0.055 of a typical server's 0.07 cores,** which leaves too little. Its holding threads wake 290 times a second for 0.028 cores, the ring's reader 53 times for 0.008,
  and the rest 17 times for 0.006.
- **In trains it costs more than inline.** Its program runs twice over each train, and its thread does the next hop's kernel work for each part that it writes.
- **With the standby,** two more typical runs of 15 s had 100% coverage, held 12% and 10%, and lost nothing. The earlier half point, mostly `timing_noise`, was not traced.
- **At 300,000 packets/s the lab's one source thread ran 70 to 100 ms late,** with the program's 0.32 cores on top of its own work, so there is no fair figure for a busy server.

## What went wrong

- **Linux 6.1 reordered at `tx` points.** A released frame lay in its CPU's backlog while later ones passed on another. An empty frame now follows each release through that backlog, and the chain's
  packets keep going through the process until it is back.
- **Linux 6.1 refused a size check** that 7.3 accepts. `make test-kernel` finds such things.
- **Each run had one step of 4 ms** as the thread took in tickets, probably its first allocation. That went once it allocated at its start.

## Linux 6.18 refused it

The program loaded on 6.1 and 7.3, so we took the kernels between for granted. On 6.18 every tagger spun in the kernel's checker, and `bench cluster` never
started. We first blamed a timeout. That kernel follows a loop's callback until its state repeats, and prunes less than 7.3 does.

| `on_rx` on 6.18 | Result |
|---|---|
| As it was | Too complex, after 430,000 instructions |
| Counts start from a zero that the checker cannot see | Over the limit of 1,000,000 |
| The ring's copy is a global function, which is checked once | Refused |
| Both | 565,000 instructions, 1.7 s |
| And the gate's step is global too | 134,000, 0.4 s |

Other kernels between those have not been tried. A tagger whose program is refused tries again without a pause, which is still to be mended.
