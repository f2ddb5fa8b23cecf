# Wires for the lab

Taps in the kernel need devices to watch. The lab also fell short of the reference conditions in two ways that flattered the product: a chain's
functions were on its own server, and even quiet servers got their packets in trains.

## The network

| Option | Why not, or why |
|---|---|
| Points on loopback | A tagger cannot hold there, and every program would walk every other tap's trains |
| Veths that end in the machine's own namespace | They need addresses and routes there, and forwarding to cross machines |
| A relay in user space between machines | One more wake-up, and its jitter, on each link |
| A setting that names a tap's namespace | A product feature that only the lab would use |
| **Two nameless namespaces, with the nodes inside, and one VXLAN device between machines** | The device keeps its socket in the namespace that made it, so the machine sees one UDP port. All goes with the last process. The nodes' calls pay for the tunnel too |

Two traps. The tunnel taught senders the underlay's MTU, so they fragmented in sight of the witnesses, which rightly called themselves blind: spread
chains were 47% covered, and 96% once the routes' MTU was locked. And a socket's stamp is taken *before* an ingress program runs. On a loaded machine
the tagger's time then passed the checker's upper bound, and about one run in two had a `packet_count` or `block_skipped`. Moving the tagger to an
egress ended those, but there it must hold a mixed train whole. So it is on an ingress, with a second wire behind it that stamps again.

## Placement

One machine's stations now share each chain's record, so the truth of every packet is known as before. Random placement cuts trains up, since a
link sends to many servers and must keep each chain's order. Counted in simulated time, without sockets:

| Packets/s, servers | Messages/s at a 400 us tick | At 1.6 ms | With sources at 800 us too |
|---|---|---|---|
| 2.1 million, 7 | 2.77 million | 2.62 | 2.26 |
| 2.1 million, 4 | 1.86 million | 1.76 | 1.36 |

I expected longer ticks to cure this. They do not: the busiest chain between two servers needs a message for each change of size. Two things did
help. Order is kept by chain, where it was by destination. And the last link, which must keep fine time, is played beside the exit, so it sends one way.

## What it costs, and what is left

[lab/README.md](../lab/README.md#what-the-lab-itself-needs) has the figures. Two thirds of the time is the kernel's UDP stack, spread over many functions.
The lab can just offer 2 million packets/s on 32 cores, and leaves 8 for ChainWitness and the checkers. **It cannot give six typical servers their
packets singly on two cores and leave room for the product.**

| Tried | Result |
|---|---|
| A function and the next link on one thread, to stay in one cache | No gain in three alternating runs: 23.3 to 24.3 cores against 23.8 to 24.3. Dropped |
| Connected sockets | 5.5 to 5.7 us a hop against 5.4 to 6.1, in one thread on a loaded machine |
| Raw frames through `AF_PACKET`, read from a ring | 3.2 us in the same probe. Not built: it is a second transport, and takes trains only from Linux 6.2. It is the next step for single packets |
| `--trains-from 0 --tick 1ms --source-tick 1ms` | 0.9 cores for 25,000 packets/s, in one run on a loaded machine. It eases the reference conditions |

## Forwarding

`bench forward` gives all three contenders the same five hops, each link on its own veths. ChainWitness then only adds work to the plain chain. A
chain without the entry and exit hops would flatter it, since the plain chain could shed those too. In one run on a loaded machine it forwarded 0.30
million packets/s against the trailer's 1.34, and 99.8% of a plain chain on a full link.

## Promise 8

The new check found that a tagger which was paused while it held nothing still took its next hold's packets, up to 2.7 s later. Its program now
diverts only under a lease. A running tagger also loses packets if its processor stalls for over `max_delay`; the check allows as many as it reports.
