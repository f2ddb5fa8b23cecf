# How a short connection's drop earns the label `switched`

[The first rule](switched-links.md) labelled a drop if the link lost all of its connection in the block. Half of all connections are one packet long, so a link could kill half of a service's DNS queries and raise only a minor incident (Q32). A count had no rule at all (V102).

## What an honest switch does

It refuses a port to everyone, or to all but some addresses. It loses everything for a guest that has stopped or has yet to start. It never passes one client's queries to a service, drops some, and passes more.

## The rule

A drop is ordinary if its service passed in the 3 s before it, and either passes again after it, or had only resumed after an earlier drop. The service must have served that client, or addresses on both sides of it.

| Option | Outcome |
|---|---|
| No label if the service has lately passed | Not chosen. Each guest's stop would give seconds of ordinary drops, and a `warning`. So would a group that admits one address to SSH, at each stranger's probe. |
| The same, by client and service | Not chosen for the full path. A link could drop half of a public server's queries, since each client comes once. |
| **Passed before and after, for a client among those served** | Chosen. A group's admitted addresses are mostly one range, and strangers lie outside it. |
| Use `service_print()` for the service | It takes the lower port. A scanner with a low source port would be one service, and all high ports another. |

## Where the passes come from

A verifier knows only tags of packets that pass, and a tag hides the service.

| Option | Outcome |
|---|---|
| Only the runs that are fetched since they lack a packet | Not enough. On a busy chain a run is a few milliseconds, and holds no other packet of a slow service. |
| Have the far tap list its services in each run | Work for each packet at the tap, and bytes for each client, on chains where nothing is ever dropped. |
| Try the 65,536 source ports against the tags | About a millisecond for each service, and a scan has thousands. |
| **Fetch the far end's runs while a drop claims the label** | Chosen. It needs no new format, and costs nothing while nothing is refused. |

A count fetches nothing, and learns of a drop 3.5 s after its name has gone into a table. So the taps put a hash of client and service in the tallies, and the count decides as each packet enters, by a filter. It cannot compare addresses, or know what passes later.

## When the block is gone

A count may begin while drops wait for their blocks. Those used to lose the label, which the tester's script showed as 1 bare drop in 48 after all else was mended. A waiting drop now notes whether its service had passed in the 3 s before, and a checkpoint keeps that bit. Whoever cannot check the block goes by it. 0.7.0 ignores the bit.

## What still gets a label

- A whole service, or all of a client outside the range that is served. A group may do just that.
- The first drop of a service so slow that nothing more passes before its verdict, and the first after a move. Until then its guest may have stopped.
- A service with under one pass in 3 s. On a chain of over 8,192 packets/s, that is among the sampled ones.
- In a count, a client that has not been served for 1 to 2 s.

## What loses one

- Strangers whose addresses lie between two admitted ones, while those are being served.
- A guest that is back within 3 s.
- In a count, the 1 to 2 s after a guest stops.

All of those packets are really lost, and the finding is a `drop`, which is never critical.
