# N7451: a packet that is over 10 s late is counted twice if its chain is counted meanwhile

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from a price that [N6650](N6650-count-tells-a-change-twice.md) states. The manual says that a dropped packet which turns up within 30 s is not also an injection.

**How it showed.** A link held one packet for 15 or 29 s. In three of six timings it was told as a `drop` and again as an `inject`, with no mark of a sequel.

**Cause.** A count, and the list of halves that were told alone, reached 10 s back.

**Fix.** On the hop that lost the packet, both reach 30 s. Between hops it is still 10 s.

**The price.** In a count, and for 30 s after it, an injection within 30 s after a drop on its hop may be marked as a sequel. It is still told. A checkpoint lists lone halves for 34 s, where it was 14. That cost was not timed.

**Test.** `VeryLatePacket.N7451_*`, which failed without the fix.
