# N560: while one container was braked, other tenants' ICMP answers were never sent

Status: fixed

**Found by.** A tester (a model), trying [N351](N351-local-surge-loses-packets.md)'s brake. No release had it.

**How it showed.** One container surged while it was pinged 5,000 times a second. Another tenant's then failed to answer 8 to 72 of 1,200 pings, and its `IcmpOutErrors` rose by as many.

**Cause.** Linux sends ICMP and TCP resets from raw sockets, one for each CPU, that all namespaces share. The brake took any socket but a stream's for the container's own, and filled those.

**Fix.** Only datagram sockets are braked. The tester's script then had all 1,200 answers, twice.

**Test.** `SurgingGatesTest.ARawSocketIsNotBraked`. It uses a raw ICMP socket of its own, which the program cannot tell from the kernel's.

**Cost.** A surge from a tenant's own raw socket is not slowed, and is part of [K77](K77-surge-behind-held-packets.md) again.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.
