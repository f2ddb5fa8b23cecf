# K34: junk that overflows an inline tap's socket lets a link's drops in that time read `tap_overflow`

Status: open

**Found by.** The project's own documents.

**How it showed.** Malformed datagrams that fill the socket give a lapse of 128 packets for each message dropped, for every chain.

**Cause.** The kernel counts a socket's drops, but not whose they were, nor how many datagrams each held.

**Fix.** None; these were reasoned through and not built. A classic filter could drop malformed datagrams before they take room, but the link would then send
well-formed ones of another chain. A filter for unknown VNIs sees only a train's first datagram, and would drop honest ones behind it. An eBPF filter could
count each chain's arrivals exactly, but needs the privilege that inline taps exist to do without. Taps in the kernel have such counts. The blocks are never
clean, and raise an incident.

**Test.** `TapPumpTest.Open_K34_JunkThatFillsTheSocketExcusesNothing`.

**Cost.** None.
