# K34: junk that overflows an inline tap's socket lets a link's drops in that time read `tap_overflow`

Status: open

**Found by.** The project's own documents.

**How it showed.** Malformed datagrams that fill the socket give a lapse of 128 packets for each message dropped, for every chain.

**Cause.** The kernel counts a socket's drops, but not whose they were, nor how many datagrams each held.

**Fix.** None; these were reasoned through and not built. A classic filter could drop malformed datagrams before they take room, but the link would then send
well-formed ones of another chain. A filter for unknown VNIs sees only a train's first datagram, and would drop honest ones behind it. An eBPF filter could
count each chain's arrivals exactly, but needs the privilege that inline taps exist to do without. Taps in the kernel have such counts. The blocks are never
clean, and raise an incident.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 4 says that flooding a tap hides nothing, and then says what that means: a tap's
trouble excuses "its own chains where it knows them, and a proven upper bound on the packets that it lost", and the block "is never clean, and raises an incident".
The socket really was full, the tap does not know the chains, and a dropped message can hold 128 datagrams. No smaller bound can be proven, since the link could
have put the chain's own packets into those very messages. So the tenant loses the word `drop`, and is still told.

A second reader (a model) did not agree, so it stays open. The bound is proven, but a link can buy it whenever it likes, and the same promise says that flooding a
tap hides nothing. The reviewer's argument stands as the proof that an unprivileged inline tap can do no better.

**Why no tap can name the drop.** Take two runs with the same flood, in which the tap has no room for one message. In the first, that message is the tenant's packet. In the second, the link has dropped
the packet and sent junk of the same length and VXLAN header in its place. Every log and count is the same in both, also eBPF's counts by chain. The first must not read as tampering, so the second
cannot. Only a tap that never overflows escapes this.

What could still be gained is to make the link flood with the chain's own VNI, so that whatever is logged of it reads `inject`. An unprivileged classic program can steer unknown VNIs to a second
socket. But it sees only a train's first datagram, so that socket too must be read and merged in order, and its overflow may hide any chain's packets. With `UDP_GRO` off there and a filter of
known VNIs, junk would take no room. Linux counts a filter's drops with the overflows, so the link would have to fill that socket with some real chain's datagrams, and a tenant in league with it has those.
This too is reasoned, and was not built.

**Test.** `TapPumpTest.Open_K34_JunkThatFillsTheSocketExcusesNothing`, which also checks the bound.

**Cost.** None.
