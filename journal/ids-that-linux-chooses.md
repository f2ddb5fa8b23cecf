# Ids that Linux chooses

## The problem

A tap logs the packets that a wire would carry. Three kinds of frame defeated that.

| Frame | What a tap could not know | It showed as |
|---|---|---|
| IPv6 UFO | The fragments' id, which `udp6_ufo_fragment` draws as it cuts | N121, N242, N491 |
| Merged SCTP | Where its packets end | The same |
| UDP that GRO has merged | Whether the ids rose or were all one | K24 |

The first two had three patches: a lapse *uncut* from where no link could ask for it, a second loss count in the kernel program, and a mark in the envelope.
The counting verifier never read the mark, so 200 honest datagrams past a dead tagger again gave 200 `modify` and 400 `inject`. N491 had always done so.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Read the mark, and lend later hops a count | N491's old objection: a link makes such a frame, and hides any injection behind the firewall. |
| The same, for one connection only | A link could alter the payload of merged UDP and get `unverifiable`, though the evidence shows more. |
| Refuse or blind an interface that merges UDP | It costs that interface's TCP too, and the merging may be on another interface of the host. |
| Log id-0 trains with one id | A `UDP_SEGMENT` train from an unconnected socket has the id 0 too, and rises on the wire. That is the common case. |
| Leave the id out of the digest | A link could kill a datagram unseen, by changing one fragment's id. Stored manifests would change. |
| Read the kernel's fields by BTF | We expected this to be the cure. But the UFO id does not exist yet, and GRO keeps no note for UDP. |
| **Cut everything, and give a second digest** | Chosen. |

## The rule

Every merged frame is logged as its packets; IPv6 UFO gets the id 0. Wherever Linux *may* have chosen a packet's id, the tap also gives the digest that the packet
would have had before: its alias. An exit whose own class is not inside the hop may take an entry of its alias's class. That is no finding, and nothing is vouched for, because a link
could have made the very same change.

So an alias excuses exactly one packet, whose every other byte is the same. It does not matter which tap was blind, and nobody can buy an excuse with it.
The lapse, the second count, the mark and the notion of a *source* are deleted.

SCTP needed no alias. We had written that no program can read its borders. But the copy that [Linux cuts for us](asking-linux-how-it-cuts.md) passes our filter piece by piece, so the
filter now notes each size. Merged SCTP went from always `unverifiable` to being logged alike at both points. The build machine has no SCTP; the test ran on Debian's 6.1 under QEMU.

## Costs and limits

- 14 bytes and a second digest for each IPv6 fragment of UDP, and each datagram but the first of merged IPv4 UDP, at each witness and exit that sees it so. Trains of VXLAN datagrams have none.
  To send them only for frames that came by an interface with GRO would save that, but would miss merging in another namespace.
- If a link merges *and* cuts the datagrams between two points, no tap sees a merged frame. That link has changed the packets, and reads `modify`.
- Inside a function that also translates, the alias matches nothing. The function then needs `normalize`, and the finding says so.
- UFO behind IPv6 extension headers is logged whole. `ipv6_gso_segment` counts those headers into each offset, so no receiver could join the fragments (from reading).
