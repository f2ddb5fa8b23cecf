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

**Test.** `TapPumpTest.Open_K34_JunkThatFillsTheSocketExcusesNothing`, which also checks the bound.

**Cost.** None.
