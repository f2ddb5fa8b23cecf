# N7050: While one tap sheds a chain of over about 130,000 packets/s, drops on the links further down can get no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), by reading, and then in a test of the core. It was not shown on real programs.

**Cause.** Each packet on its way to the blind tap stayed inside that link for 3 s. A core has room for 400,000 in all its hops, and the hops take it in order.
So the later ones had none, and made gaps of their own, though their taps had logged everything. The blocks were never clean.

**Fix.** Those packets are [parked](../packets-that-some-taps-log.md), and have room of their own. A link that runs out of that forgets only its own.

**Left.** A link to several instances parks nothing, and nor does a function. Those can still fill the core, as any hop can that holds so many packets.

**Test.** `ShedWitness.N7050_*`, with a smaller core. It also shows that the drops go untold with parking off.

**Cost.** Up to 128 MB more for a link, within the tenant's share of memory.
