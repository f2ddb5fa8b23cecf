# N8200: A packet that a link's router must cut into fragments raises a critical incident.

Status: open
Class: WRONG

**Found by.** A developer (a model), while going through what Linux's forwarding may do to a packet.

**How it showed.** A routed link has a lower MTU than the chain's sender. A datagram that may be fragmented is then a `drop`, and its fragments a critical `inject`. The manual says to make such a router a function.
By reading, a bridge that tracks connections also keeps a fragment whose datagram is never completed. That is a plain `drop`, which does not name the sender.

**Cause.** A link must keep each packet whole, and no [mark](../marking-frames.md) covers this.

**What was tried.** Only on paper. To let fragments stand for a lost packet of their connection, as an answer does, would let a link replace any packet with fragments of its own, for no finding but a `drop`.
So the tap below must join the fragments, and mark them with the digest of the whole. They could then be excused as a changeable packet is. That needs a reassembler at plain points, with bounds on its memory.

**Test.** `tests/bugs/field/fragmenting_router_accused.py`.
