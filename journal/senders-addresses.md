# Whose fault a wrong Ethernet address is

A point with a `mac` marked each frame that its receiver would not take, and the mark read as the link's `modify`. Testers (models) showed that a guest's stale neighbour entry, a subnet broadcast
and a router's stale entry all page the provider ([P6](bugs/P6-subnet-broadcast-reads-modify.md), [P7](bugs/P7-tenant-frames-the-provider.md), [P15](bugs/P15-stale-neighbour-blames-link.md)).

The mark had a purpose. A link can answer ARP falsely, so that the sender addresses its frames to nobody. A firewall then discards them, and that reads as its policy. The evidence cannot tell this from a stale entry, so the right answer to both is `unverifiable`.

| Option | Why not |
|---|---|
| Delete the mark | A false answer to ARP reads clean. |
| Keep the `modify`, and name the sender under `or` (a trial patch) | It is still critical, and names the wrong function behind a bridge. |
| Let the verifier turn the marked pair into a doubt | It needs the frame to arrive once. OVN drops such a frame, and a Linux bridge floods it, which gives a `drop` or several `reroute`s. |
| Log it at the sender, with a mark that excuses its loss | A flood of losses is counted without envelopes, so enough such frames accuse the link again. It also spoils the pool's block. |
| Leave it out on the first link, with a lapse of doubt (a trial patch) | One frame made every block of that moment `tap_blind`. Later links were unchanged. |
| **Leave it out at both ends of every link** | Chosen. |

Only the last was built here. The others were judged by reading, or by the trials' reports.

The sender's tap tells of the frame. A tagger counts it in a stray that no block feels: in the simulator, 20,000 such frames beside 2,000 others left all 2,000 sound.
A router's witness says that one packet may seem lost, and that packet itself uses the count up. A bridge's witness says nothing, or a tenant's flooded frames would buy excuses for the bridge's own drops.
The settings tell the two apart, since a bridge's points have the address of a later stage.

## Wrong guesses

- **"Nobody" first meant nobody at the next stage.** But a sender that addresses a later stage has really gone round a function, and that would have become an `inject` with no hint of the skipped function. So it means nobody in the whole chain.
- **Broadcast frames cannot be left out.** A host takes UDP for its own address from a broadcast frame, so a link could inject through the exit unseen. They stay logged.
- **A flooded copy cannot be excused by its Ethernet address.** A link could then send any blocked packet round as a broadcast. The excuse goes by the IP address, which is in the digest, and needs a tap above to have logged the packet.
- **A flooded copy seemed to need only a stray.** But the core will not vouch for a blocked packet that turns up below, and rightly. Its block is usually the pool's: ten broadcasts cost 245 other packets of 2,000 their verdicts. Connections with blocks of their own lose nothing.

## Costs

- A link that spoils an address is a `drop`, where it was a `modify`. A false answer to ARP is `unverifiable`, where it was a `modify`.
- A link that leads a blocked multicast round its firewall cannot be told from a switch that floods it. On chains whose points have a `mac`, that is a `misaddressed` stray, where it was a `reroute`.
- A frame for nobody that a link adds is in no log, though a receiver that listens to all gets it.
- A sender can still cause a finding, which then [names it](bugs/N4250-frame-for-another-stage.md). A tester's finds are in [trying-the-switch.md](trying-the-switch.md).
