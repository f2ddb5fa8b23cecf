# N1403: past its caps, the core could accuse an honest link

Status: fixed
Class: WRONG

**Found by.** The core's generator, in 2 of 80,000 histories, once it played stalls with known arrival times and small caps on recalled packets.

**Cause.** The gap for a packet that found no room ended when the packet came to its tap, and not when a stalled tap sent it on. And a recalled copy that had been forgotten could take a later one's place,
so that the extra copy showed only after the excuse had ended.

**Fix.** The gap lasts until the packet was sent. A hop without `may_drop` recalls as many packets as may be inside the chain, and after a checkpoint that left some out, an exit takes no entry's place.

**Test.** `Histories.N1403_CapsAccuseNobody`.
