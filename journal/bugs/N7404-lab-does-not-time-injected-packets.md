# N7404: the lab did not time its own injected packets across machines, and objected to their drops

Status: fixed
Class: TEST

**Found by.** A developer (a model), in [the whole fleet's run](../fleet-with-faults.md).

**How it showed.** The checker rejected 213 findings of `drop` on chains that cross machines. Of the 189 that it kept, 177 were of a packet that the lab had injected on the first link.

**Cause.** Starved machines kept packets for seconds. The lab owns up to that when a packet comes home after a long trip, but it did so only for the source's packets. That those 177 were late is inferred, since their trips were not kept.

**Fix.** It times an injected packet's trip too. The run was not repeated.

**Left.** The other 12 were strays of four chains in the same second. The lab allows one `drop` for each 1.1 s of a trip, and a packet that is overtaken needs only 0.4 s. That may be why.

**Test.** `Station.N7404_*`.
