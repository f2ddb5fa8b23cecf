# N166: after a flood, a firewall could let a packet through that it had answered with a reset

Status: fixed

**Found by.** A developer (a model), from reading.

**How it showed.** In a unit test, the witness gave up the packet's copy, and the packet then left as any late one.

**Cause.** A trace did not say that its packet had been rejected.

**Fix.** If the answer fitted no other packet, the witness remembers the digest for 30 s, as for [N158](N158-pieces-then-whole.md).

**Test.** `Floods.APacketThatWasRejectedAndGivenUpMayNotLeave`. We did not run it on the real programs.

**Cost.** One hash for each rejected packet, for 30 s.
