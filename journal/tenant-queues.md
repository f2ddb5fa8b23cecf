# A queue for each tenant at an inline tap

## The problem

All chains of an inline tap shared one socket. A flood that was too fast to read, or that came while the tap was paused, filled it, and the kernel dropped every
tenant's packets alike (K81): 12% of a neighbour's at 5.8 million packets/s, by an earlier figure. Shedding after the read cannot help with that.

## Options

| Option | |
|---|---|
| A port for each tenant | Clean, but every sender, function and firewall rule would have to learn a port for each tenant. |
| Steer only a flooding tenant to a second socket, once it is seen | Costs nothing in calm. But the tap must run to see the flood, and a paused one does not. |
| A socket for each chain, without `UDP_GRO` | [Tried for K34](bugs/K34-junk-buys-excuse.md). It gives up trains, on which an inline tap's speed rests. |
| **A socket for each tenant on the one port, and no mixed trains** | Chosen. A classic BPF program picks the socket by VNI, which needs no privilege. |

The earlier trial of steering failed because a train goes where its first datagram does, and taps sent trains of mixed tenants. They now keep tenants apart in sending too.
A receiving card may join datagrams of one flow into a train again, so every tenant but the first also gets a source port of its own. That part was not tried on a real card.

## Reading several sockets as one

My first sketch read each socket in turn. That reorders honest traffic: a sender outside may still mix tenants in a train, so one connection's packets can lie in two sockets. So can those that
come just as the steering changes. `UdpPort` therefore merges its sockets by the kernel's arrival times, and hands over only what is older than anything unread. To the
rest of the tap it is still one queue in order of arrival, with a quota for each tenant. So the logs' times, the flood guard and the lapses needed no change. A flood still delays its
neighbours by its backlog, which the flood guard keeps short.

An overflow's lapse still names no chain, for the same reason: the dropped train may have held anybody's packets, and a tap's own loss must not read as a link's.

The program must fit `net.core.optmem_max`, which I took as 20,480 bytes on Linux 6.1. At four instructions of eight bytes for each run of consecutive VNIs, that allows 500 runs. A
reference server has about seven chains. Past the limits, chains share the first socket, as all did before.

On the real programs, a neighbour sent 900 packets while another tenant flooded a paused exit. Before, 45 of them arrived. Now all do (one run of each).

## What it costs

`bench forward --attach inline`, three alternate runs on three cores of a busy machine, in thousands of packets a second. It has one tenant, so it shows the cost of the polling and the merge. The shorter
trains of many tenants were not measured.

| Build | Before | After |
|---|---|---|
| First version, which copied each batch and looked up the lane of each packet | 619, 622, 522 | 487, 458, 489 |
| No copy when one queue has the whole batch, and one look-up for a run of one VNI | 682, 720, 686 | 733, 658, 653 |

## Fragments

RFC 7348 forbids a tunnel's end to fragment, and Linux did so for any datagram over the MTU. The sending sockets now use `IP_PMTUDISC_INTERFACE`. Such a datagram fails, and is a lapse of the tap's own.
`IP_PMTUDISC_DO` would let a link lower the limit with a forged ICMP error, and `IP_PMTUDISC_PROBE` sets DF, so that a router with a smaller MTU would drop what it may fragment.
