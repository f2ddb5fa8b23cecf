# Taps mark what a frame is

A developer (a model) designed and built this. Testers (models) found the bugs.

## The problem

Honest links make, copy and discard frames. A switch floods a multicast, and a router answers a packet whose TTL has run out. The verifier sees only digests, so it excused such a finding late, from its connection's name or from the time of a lapse.
That was too wide: any ICMP on a routed link, any number of copies, and any address that ends in two one bits ([Q16](bugs/Q16-routed-link-forges-icmp.md), [Q21](bugs/Q21-excuses-without-a-bound.md), [V110](bugs/V110-unicast-taken-for-a-broadcast.md)).
And it was missing wherever there is no name: past the cap on findings, in a count, and after a restart ([V105](bugs/V105-flood-cap-passes-excuses-by.md), [V101](bugs/V101-count-accuses-honest-network.md), [V107](bugs/V107-restart-loses-an-errors-name.md)).

## The rule

The tap that sees such a frame lists it with its run, by digest. One class weighs those marks. The core and the count ask it about each packet as soon as that is proven missing or extra, and each excuse is for one packet.
[The source](../src/verify/recover/README.md#marked-frames) has the table.

## Options

Only the last of each group was built. The others were ruled out on paper.

| Where a mark travels | Why not, or why |
|---|---|
| In the envelope | Both ends of a link must write the same there, and there is no room for what an answer is about. |
| As a lapse | Lapses are joined, and so lose their digests. |
| In a stream of its own | It needs its own cursor, eviction and handover. |
| With the run | It gets all three. A frame that is left out may have no run, so a pull closes an empty one. |

| Who decides | Why not, or why |
|---|---|
| A filter before the core | It must know which arrival finds no entry, which is all of the core's rules for envelopes and clocks again. |
| The `Teller`, with an answer as a half | The answer comes out of another hop than its packet was lost on, floods lose the pairing, and the count has no `Teller`. |
| Bits in each sighting | A run with one reset could no longer be brief, and resets are common. |
| A class that the core asks | It costs nothing for a packet that passes. A label rides in the half's `cause`, so the core's saved state is unchanged. |

An answer comes at once, and its packet is proven lost 0.4 to 3.5 s later. To excuse it because a packet of its connection is *inside* the link would let a link forge "too big" and pass the packet too. So it is doubted at once, waits, and is told if no loss comes.

We used the label `switched` for what senders cause, and added none. Each reader and pager already knows it, and its meaning fits: the switch did its job.

## Wrong guesses

- **Each departure lets each point have a frame once.** True of a switch, but a multicast that passed two functions could then be replayed twice untold. So only the first copy of each distinct frame is excused, and the next are minor.
- **A departure proves that a sender sent it.** A link could forge a multicast ahead of a bridge, which then passed it on, and so excused it.
- **A new owner can treat earlier losses as a gap.** Late answers took later losses of their connection, and the shortfall moved on past the gap. With a new owner every 2.3 s, 256 of 10,000 honest answers were accused. Inherited losses are now taken first, and handed on.
- **A frame that is left out can go with the next run.** A reader takes a log for complete up to that run's start, so the mark came too late. It now gets an empty run first. And a count took the log for quiet across such runs, until they counted as packets that had passed.
- **Every honest answer has a lost packet.** Not on a chain that watches one direction. [Q16](bugs/Q16-routed-link-forges-icmp.md) says what is told there.
- **Only errors need an excuse.** A tenant also pings its router and knocks at its ports, and routers send advertisements. The old rule had covered those by covering all.
- **A changed field can be excused like an answer.** A mark had the digest without TCP's idle urgent pointer or a recorded route. But an excuse sees no envelope, and a count no name, so a link that set the field could do anything else too ([N8070](bugs/N8070-urgent-pointer-hides-a-detour.md), [N8075](bugs/N8075-count-takes-a-rewrite-for-a-merge.md)). Another developer (a model) took that mark out.
- **Excuses are safe one by one.** A free loss of ARP paid for a forged error ([N8072](bugs/N8072-kept-arp-buys-forged-errors.md)).
- **Edition 5 can go by the time of a lapse alone.** That hid forgeries which 0.7.0 told ([N8071](bugs/N8071-edition-5-hides-deeds-beside-multicast.md)).
- **A reply comes from the address that was asked, and "time exceeded" is harmless.** See [N8073](bugs/N8073-ping-of-a-links-router-is-critical.md) and [N8076](bugs/N8076-forged-time-exceeded-kills-connects.md).

## What Linux does

We read `br_input.c` and `tcp_gro_receive` for this. The rest is from memory of the source, and from the scripts on Linux 7.3.

| Part | Does | Mark |
|---|---|---|
| `br_handle_frame` | Drops a frame from a group or from zeros, and keeps most of those for 01:80:c2:00:00:0x | Unforwardable |
| `br_handle_frame_finish` | Floods, snoops, and answers ARP and neighbour solicitations | Group, switch's, talk |
| `br_netfilter` | Drops a broken IP header | Unforwardable |
| Forwarding | Sends errors and redirects, and records routes and times | Answer, switch's. None for records: [V907](bugs/V907-recorded-route-on-a-link.md) |
| Tunnels | Send "too big" | Answer |
| GRO | Gives all segments the first one's urgent pointer | None: [V915](bugs/V915-merged-urgent-pointer.md) |
| Forwarding, `br_netfilter` | Cut packets, and keep fragments | None: [N8200](bugs/N8200-link-cuts-or-keeps-fragments.md) |

## Costs

- A usual frame takes a test of its addresses, and for TCP of its flags. A marked one takes the careful path, and 10 to 19 bytes at each point. We did not time either, since the machine was shared.
- A verifier keeps about 400 bytes for each marked packet, for 6 s.
- Around a count, and for more than 256 at a handoff, forged answers that still wait stay doubted.

`tests/bugs/field/honest_network_pages_nobody.py` sends traceroutes, scans, multicast and full-sized packets across a real router while taps and the verifier are killed.
