# F45: a firewall that turned an ACK into a reset kept its block clean, and a stranger was named

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** The firewall had blocked an unrelated reset a second before. The finding named that one's connection, and the ACK counted as a
policy drop.

**Cause.** To give a hint, the witness likened a forged packet to any packet with the same bytes outside the addresses. Two bare resets always have
those. It then renamed the forgery after the stranger, and ticked the stranger off.

**Fix.** A forgery is named after another connection's packet only if its own connection has none inside, and data or sequence numbers agree. With
`nat` and `normalize` the same trick passed as an allowed change, with no finding at all. A bare segment may now not take over the addresses and ports
of a connection in use, and a packet with data that does so is of unknown contents. See ../permissions.md, "Ties without guesses".

**Test.** `Lookalikes.AForgeryIsNotNamedAfterAStrangersBlockedPacket`, for every set of permissions. The tester's script passes inline, in the kernel
and with `reject`.

**Cost.** A packet that a function redirects into another connection that has packets inside reads `inject` there. A NAT that gives two live
connections the same ports costs one unverifiable packet for each.
