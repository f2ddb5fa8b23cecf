# F48: a link exchanged two packets' TTL, DSCP or VLAN tags, and their blocks were clean

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `verdicts/link_swaps_headers`: two packets of one connection left the chain with each other's headers, and
nothing was told.

**Cause.** A run's sum of envelopes tied each envelope to the connection's tag. A comment claimed that this stopped a swap, and it
did, between connections only.

**Fix.** A witness's sum ties the envelope to the packet's digest. At the tagger the MAC does, and so do the sums that it gives on
request. [binding-envelopes.md](../binding-envelopes.md) has the options.

**Test.** `Envelopes.ALinkCannotExchangeThoseOfOneConnection`, on the first link, a middle one and the last; it found nothing on
any of them before. The script now has 60 of 60 changes told, and 0 of 30 pairs in a clean block.

**Cost.** The taps' protocol is version 3. Two more multiplications for each packet at the tagger and at the verifier. No byte is
added.
