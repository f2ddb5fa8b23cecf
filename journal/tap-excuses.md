# What a link can do to a tap

A link holds no key, yet in 0.2.0 it could hide its work in four ways: change bytes that no tap compared, make a tap report
trouble that it never had, borrow another chain's trouble, and hand packets straight to a witness's return port. An outside check
found these. Figures below are from one shared machine under heavy load; no timing was taken from it.

## Envelopes

The digest must leave out what a router changes, so those bytes get a second value, compared only across links.

- Putting them in the digest was ruled out: a packet would lose its identity at every routing function.
- DSCP can get a packet dropped too, by a policer or a firewall rule. Inside the keyed hash it would give voice and data different
  headers, so a run would rarely share one, and each run across a router would need its details. It has a byte of its own.
- A packet with a TTL of 1 already counts as dead, which hid a checksum that a link spoilt. The hash covers whether each is right.
  A test flips every bit of a datagram and requires the digest or the envelope to change.
- A trailer can push a frame past an MTU, so its length counts. Padding to 60 bytes does not, or each small size would be a header.

A log entry stays at 32 bytes: the TTL uses the digest's spare byte, and the rest is stored only where it changes.

## Telling an overflow from a wrong checksum

Linux counts both in `SK_MEMINFO_DROPS`. Ten bad datagrams a second excused every drop on the chain.

| Option | Why not, or why |
|---|---|
| `RcvbufErrors` in `/proc/net/snmp` | It is for the whole namespace, so overflowing any other socket buys the excuse |
| An eBPF socket filter that counts each chain's packets | Exact, but needs a privilege that an inline tap must do without |
| **Whether the socket was full** | Only the reader makes it emptier, so a look before each read bounds its peak. One system call a batch |

An accept-all filter makes the kernel check sums before it queues, so a bad datagram takes no room. `SO_RXQ_OVFL` stamps each message
with the drops before it, which places a loss between two arrivals; before, it was somewhere in 20 ms or in a whole pause. A host
that is out of socket memory drops without a full socket, and only for that case the namespace's `MemErrors` is read. That path
has not been run, as it needs a machine-wide setting.

With this, 193 of 193 drops were reported under bad checksums, where 0.2.0 reported none.

A drop still counts as 128 packets, since it may have been a train. Turning off `UDP_GRO` under pressure would make the count exact,
but makes the flood costlier, and a link that can fill the socket can buy any budget with junk. What limits it is the time span.

## A full outgoing queue

Linux hides `ENOBUFS` unless `IP_RECVERR` is set, which also lets every ICMP error fail the next call on the socket. On the receiving
socket that would cut a batch short, which reads as "drained", and the errors would take room in its buffer. So a second socket
sends, sharing the port through `SO_REUSEPORT` with a program that steers every datagram to the first. A send that fails for another
reason is tried again, the last time deaf to ICMP. One gap remains: a queue that takes part of a train reports success.

## The return port

| Option | Why not, or why |
|---|---|
| The source address alone | Forged at will |
| A secret in the VXLAN header or source port | A stock VXLAN device echoes neither |
| `SO_BINDTODEVICE` | One socket serves functions on many links |
| **Source address, and the interface that the route to the function uses** | Needs no setting, and a link cannot choose its interface |

On loopback all senders share an interface. Demanding the function's own port would refuse kernel devices, which hash their source
port, so the port is demanded only of a function that has used it.

## Identical copies in a witness

Pairing with the oldest copy took the blocked one, and each block added a period of lag until the limits broke. Always taking the newest
fails the other way: a slow function with many copies inside gets invented drops. The errors are not alike. Too old a copy only moves
a drop to a later one, so the rule leans old, within twice the usual delay. That delay rises only from packets with no copy inside;
learning from all pairs would let a wrong pairing raise the limit that allowed it.

## Offloads on veth

The first guess was checksums alone. With those finished, DNS and calls passed, and TCP crawled at 0.3 of 20 Mbit/s: the socket was getting
frames of 7 KB, with or without `UDP_GRO`, and no segment size. The tagger now cuts them to a size that fits any path. A function's device
merges them again, so the witness remembers each segment's size by its ports and sequence number.

## Floods

Shares by chain let a tenant take more by flooding many chains. Steering tenants to their own sockets in the kernel would act earliest,
but a filter sees only the first datagram of a train, and taps send trains of mixed chains. So shedding stays in the tap, and starts within 2 ms
once the socket is 60% full; the old 50 ms was longer than small packets take to fill it. The first version then shed a burst that
would have fitted, since the wait grows while any burst is worked off. A flood must now raise the fill too.

Live, the neighbour of a flood of about 4.7 million packets/s then lost 26 of 3,000 packets, against 226 in 0.2.0, though the socket never
overflowed. The kept share was of each spell's packets, so when the flood paused, the neighbour was the busiest and was shed. Taking the share of the
flood's highest rate instead made the guard slow to settle, and it shed busy neighbours. So the room now shrinks only while the tap loses ground.
The neighbour then lost nothing in three floods of 3.2 to 4.0 million packets/s, in trains. At 5.8 million, on the way to this version, the tap could
not read fast enough, and the neighbour lost 12%.
