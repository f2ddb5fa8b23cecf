# N2100: On the way back, a plain link that goes past a routed, selective function may lower the TTL and set Ethernet addresses, if that function may send or rewrite packets.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), while fixing N2300. It is what is left of H214, and was not run on the real programs.

**Cause.** Both ends of a link must decide alike whether its Ethernet addresses count. The lower tap goes by the packet alone, and cannot see whether the routed function made it.
With `reject`, the same holds for ICMP and resets. Taking them all as plain accused an honest router (N2300).

**Fix.** The sender knows its link, and logs the envelope that fits it. A receiver that cannot tell logs the plain one, and its run lists the routed one for each different header.
The core tries an exit's second envelope only if no packet with its first is inside. Both keep all their bits.
Permissions no longer bear on which links are routed, so granting one is never a change of path. The reverse case is mended too: a plain function's own packets beside a routed link.

**What lost.** Logging both envelopes needs room for each packet, and sharing the keyed bits would leave odds far worse than 2^-32.

**Cost.** On such chains only: a second envelope for each such packet, and 10 bytes for each different header and TTL in a run. Each of the core's sightings takes 8 bytes more.

**Test.** `WayBack.N2100_*`, with a new key on the way. It fails if such packets are taken as routed again. It was not run on the real programs.
