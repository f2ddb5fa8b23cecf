# Witnesses and the exit that only watch

## The problem

A dead or paused tap stopped its chain, which breaks the promise that traffic comes first. Taps were also nine tenths of a typical
server's CPU, since each packet woke each of eight hops, and two instances behind ECMP split 100 to 0 (an evaluation of 0.2.0, not our runs).
Functions also had to be rewired for VXLAN.

An earlier probe (not our run) compared the ways to watch: AF_PACKET, a BPF copy, a BPF digest and shared memory. The BPF copy cost half of
AF_PACKET with single packets, and counts a lost train exactly. A digest in the kernel gained nothing, and would be the tap's logic written twice.
So only the copy was built.

All our figures are from a 32-core machine with 50 to 90 runnable threads. Caches were cold and repeats differed by a third.

## Decisions

| Question | Choice | Why, and what lost |
|---|---|---|
| Who says that a tap is in the kernel? | The chain, by giving it points | A node setting would have to agree with every chain, and a server could not move its chains one by one. A node loads its program at its first such chain. |
| One ring, or one for each interface or CPU? | One for each process | A packet's record on the way in is reserved before the function can see it, so "enters before leaves" needs no merging by time. The price is one lock for all CPUs. |
| When is a log complete? | Read the clock, then the ring's end. Once the reader is past that end, it is complete up to that time. | It holds because a record is stamped *after* it has its place. The last record's own stamp would not do: the next may have an earlier one. |
| libbpf's ring reader? | Our own, of 20 lines | libbpf's frees each record before it shows the next, so batches would need a copy. It also cannot tell an empty ring from a record that is being written. |
| When to drain? | At each pull, and when the ring holds 1 MiB | There is no timer. A typical server's pulls come before the mark, so its packets wake nobody. |
| Where did a loss lie? | Each record carries its slot's running count | The lapse then spans one gap of one chain's side, and reaches the witness before the next packet does. |
| A flood of one chain | In the ring's second half, a slot may take only what it leaves free | A fixed share needs the number of flooders. This costs one counter. |
| A loss at a function with permissions | With `reject`, twice the count on the way in, for two resets. Otherwise the count, and at first blindness. | See [below](#misses-at-a-function-that-changes-packets). |
| Was the program always attached? | Netlink tells of changes, and each makes it check every hook | Asking at each pull would be two calls a hook, twelve times a second. |

### A function's drops

An inline witness knew that its function had been handed the packet. One that watches knows only that the packet passed the point. The rules for
an absent packet stay, since they use the kernel's times and the time up to which the ring is read, and never the reader's clock. So a paused
witness lists the same drops as one that keeps up. Two things changed. An absent packet is in doubt if that *chain* missed anything on the way out
meanwhile. And a packet that leaves unseen after a miss on the way in no longer starts the dear search for a lacking permission.

### Misses at a function that changes packets

With `normalize`, one packet may be cut a byte at a time, or joined to logged ones. A true bound is 65,535 times the count, which bounds nothing.

With `nat` it is one packet for one, so we expected the exact count to do. We tried it on the simulated path, at 2,000 packets/s for 12 s.

| Translation | Misses at | Tampering | Runs with a wrong finding |
|---|---|---|---|
| None | All watchers, 0.1% and 1% | None, and 0.2% | 0 of 24 |
| Addresses | The same | None | 0 of 12 |
| Addresses | The NAT's witness, 0.1% and 1% | 0.2% | 21 of 24 |
| Addresses | The other watchers, 0.1% and 1% | 0.2% | 0 of 12, and 4 of 12 |

So the count was right and the findings were not, and we kept blindness at first. Once traced, the wrong findings were true deeds told twice. A miss
is now counted at every function, and at one with `normalize` it counts connections ([K35](bugs/K35-excuses-without-a-bound.md)).

### Unfinished checksums

An inline tap takes a checksum that equals the pseudo-header's sum for unfinished, but only where a trusted sender made it. A watcher meets unfinished
checksums at every point. If it guessed in the same way, a link could write that sum into a packet: the receiver would discard it, and the block would be
clean. So the program must know the kernel's `ip_summed`, which tc does not show. Reading kernel memory needs the kernel's type information and a GPL
declaration. Instead, `bpf_csum_level` and `bpf_csum_update` succeed in different states, and at most five calls tell all four apart.

### Merged segments with one IP id

GRO also merges TCP segments that all have one id, and says so only in a field that tc does not show. Counting their ids up would be a false `modify`.
Leaving the id out of the digest would let every link change it. So the reader compares a merged frame's id with that of its connection's last packet, merged or not.
A handshake settles it. Where it cannot know, the frame counts as unlogged: the first that a restarted tap sees of a connection, or one whose id breaks the pattern.
We first guessed "rising" unless the id was 0, to spare a look-up for each TCP packet. That was a false `modify` for any other fixed id.

UDP is not settled. An unconnected socket gives id 0 both to single packets, which GRO may merge, and to each train, whose ids then rise. Its history tells nothing,
and to call both unlogged would blind chains to the usual QUIC server. Linux merges UDP only when asked to.

### Outer headers

A link could readdress a VXLAN datagram, which was then logged as entering a function that never got it. That read as a policy drop, or as delivered.

| Option | Why not |
|---|---|
| Put the outer headers in the envelope | Honest links route them, and steer by them. |
| Learn them from the first packets | A link that is wrong from the start is never caught. |
| Ask the kernel whether the address is its own | That fails at the host's end of a guest's link, and says nothing of the socket's address. |
| Leave a misaddressed datagram out of the log | The receiver may take it after all, at another of its addresses. That would hide an injection. |

So the point names its ends, and a datagram that differs is logged with another envelope. The change is made after the keyed hash, where a link cannot cancel it.
The check is in the reader and not the program, so a train's records carry its headers. The same reading found two ways to be delivered and not logged, both closed:
priority tags or IPv6 extensions before the UDP header, and a UDP length short of the packet's.

### ARP on a plain interface

Between routers, a request is absorbed by the first function, and the last one's reaches the exit. Both were findings, so at first no tap logged ARP, neighbour discovery or IGMP.
That gave a link three things. It could send a bridged tenant false ARP answers and router advertisements. It could send anything at all under IGMP's protocol number. And it could give one router
a false address for the next, which then discarded the frames as a "policy drop".

To log all and match it in the verifier needs a new rule, "seen at any earlier point", since these frames are flooded and answered backwards. Instead, ARP is now logged unless the points name
their routers' addresses. Then the one thing that a false answer can do, to misaddress frames, is a `modify`. The rest that is left out must be for a group, or short.

## What went wrong

- **The program did not load on Linux 6.1,** while every test passed on the newer kernel that we work on. That verifier learns nothing from `size != 0`, and
  forgets bounds that the compiler spills. `make test-kernel` now runs the tests there.
- We took a train's first VNI for all its datagrams. Trains mix chains, and a link could have hidden an injection behind an unknown VNI. The program now walks them.
- On an interface with the `ingress` qdisc, the kernel puts an egress filter on ingress without a word. That is now found, and is blindness.
- A pull could use up the ring's one wake-up and leave the ring half read. We found that by reading, and not in a run.
- The first real run found a `reroute` on its first ping. It was right: the bridge had flooded that frame to every function.

## Roofline

A packet passes seven watched points, and each needs a copy and a digest. For 420 bytes the probe gave 8 ns for a cached copy and 42 for an uncached one, and 12 ns
for the fastest hash and 47 for ours (not our runs). The ring is larger than the caches, so the floor of this design is 7 x (42 + 47) = 0.62 us a packet. Pulls add a floor
of their own: 4 to 12 wake-ups a second for each process, at about 60 us each, or 0.001 cores for a witness and an exit.

Cores a server, for its witnesses and exit with their kernel programs. Each is one run of `bench cluster`, the first two on four servers.

| Server | Floor | Inline | Kernel: programs | Kernel: processes | Kernel, over the floor | Target for the whole server |
|---|---|---|---|---|---|---|
| Quiet, 130 packets/s | 0.001 | 0.045 | 0.004 | 0.015 | 17 times | 0.02 |
| Typical, 4,600 | 0.004 | 0.38 | 0.033 | 0.030 | 16 times | 0.07 |
| Busy, 285,000 | 0.18 | not run | 0.54 | 0.62 | 6 times | 1.0 |

So a typical server's watchers cost a sixth of what inline ones did, but alone still spend nine tenths of the target. The busy run had no timely coverage, since the lab itself was starved.

The program takes 430 to 670 ns for such a packet in a tight loop, and 180 to 230 for one that is no chain's. One at a time it takes 1 us. Nothing has been profiled or tuned. We expect these to matter, in this order:

1. Every record is written to cold memory. A small ring that spills into the large one would stay in the cache.
2. Each match is two hash look-ups and three calls to read headers.
3. The lab gives a server three witness processes, each pulled by itself. One witness can serve them all. Tagger, witness and exit are still a process each, with a ring each.
4. Single packets alternate between the two sides, so the tap's batches are of one.

## Real clients

`lab/netns/speed.sh`, with default offloads: a firewall, a queue program and two routers, all on one host, so the sender's core makes all seven copies.

| Client | Untapped | Witnesses and exit alone, three rounds | With the tagger, two rounds |
|---|---|---|---|
| ping, median | 0.23 to 0.34 ms | 0.29 to 0.43 | 1.2 to 1.5 |
| iperf3, held to 1 Gbit/s | 1,000 Mbit/s | 995 to 1,000 | 900 to 1,000 |
| iperf3, one stream | 3,300 to 5,100 | 1,400 to 1,800, or 34 to 41% | 950 to 1,200, or 27 to 29% |
| iperf3, 16 streams | 2,900 to 3,500 | 1,100 to 1,600, or 33 to 47% | 260 to 1,100 |

The target of 70% is **missed**. Untapped, a 1,400-byte packet takes about 2.6 us of that path, so 70% leaves 1.1 us for seven copies. Uncached copies at the probe's speed take 1.0, and ours about 5.
A witness spent 1.5 us on each such packet on each side, and with unlimited TCP up to 5% of packets went unlogged.
