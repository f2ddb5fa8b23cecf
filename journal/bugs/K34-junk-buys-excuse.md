# K34: junk that overflows an inline tap's socket lets a link's drops in that time read `tap_overflow`

Status: limit

**Found by.** The project's own documents.

**How it showed.** Malformed datagrams that fill the socket give a lapse of 128 packets for each message dropped, for every chain.

**Cause.** The kernel counts a socket's drops, but not whose they were, nor how many datagrams each held.

**Fix.** None. The last part of this entry has what was tried. A classic filter could drop malformed datagrams before they take room, but the link would then send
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

**What was tried.** A link could be made to flood with the chain's own VNI, so that whatever is logged of it reads `inject`. A developer (a model) built four ways to that on real sockets, apart from the tap,
with unprivileged classic programs that steer and filter by VNI. Each got 1,000 trains of 40 datagrams while nobody read, and then chain A's packets. The table says whether those still had room.

| Design | Trains of junk | Junk behind one packet of A | Chain B's datagrams |
|---|---|---|---|
| One socket, as today | No | No | No |
| Trains that begin with no known VNI go to a second socket, with a filter and no `UDP_GRO` | Yes | No | No |
| One socket with a filter, and no `UDP_GRO` | Yes | Yes | No |
| A socket for each chain, and that second one | Yes | No | Not in a train that begins with B |
| The same with filters, and no `UDP_GRO` | Yes | Yes | Not in a train that begins with B |

The second row was this entry's design, and gains nothing. A link puts its junk behind the tenants' own packets, each of which still comes once. It needs a few hundred, and nothing is told as `inject`.
So junk takes no room only if Linux cuts every train before the filter. Even then the link floods with a neighbour's VNI, and A's drop reads `tap_overflow` as before.

That left one design: a socket for each chain, with filters and no `UDP_GRO`, and no tap that sends a mixed train. Another developer (a model) built it in the same way, with sockets of 16 MiB, and it does not
mend this either. It withstands all three floods, but a link needs no junk. It can hold A's own packets and let them go at once. Each comes once, so nothing is told as `inject`.

| What came while nobody read | Of A's next 50 packets, these had room |
|---|---|
| Each of the three floods above | 50 |
| 15,000 of A's own packets | 0 |
| 300 of them, whole | 50 |
| The same 300 in outer fragments of 8 bytes, each of which is charged to the socket | 46, and 36 of the 300 were lost too |

The design has other faults. Linux counted the 39,000 datagrams that A's filter refused among that socket's drops. An honest train that began with B's datagram lost all 39 of A's, so every sender would have to
change at once. A steering program with a comparison for each chain was refused at 2,048 chains. It would also give up the trains on which an inline tap's speed rests. So it was not put into the tap.

**Test.** `TapPumpTest.Open_K34_JunkThatFillsTheSocketExcusesNothing`, which also checks the bound, and `Open_K34_NorDoesJunkBehindHonestPackets`.

**Cost.** None.
