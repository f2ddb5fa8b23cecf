# N5303: A frame that a new port passes before its program is attached puts all of the chain's blocks of that time in doubt.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud`, as part of [N4692](N4692-a-ports-lost-race-blinds-the-chain.md).

**Cause.** `Watcher::tell_births` makes a doubt of the whole side, and bounds it by the bytes, as if one frame of 1,400 bytes were 1,358 merged packets. The doubt names no port, so it falls on other guests too, for up to 3 s.
A tap is that late only if the guest speaks at once, or if Linux's lock on all interfaces is held for long.

One lost race cost `bench cloud` 1.3 s of the whole chain, in both directions. A tighter count would not shorten that, since even one unlogged frame may be of any connection.

**Made rarer.** A new tap device is attached after one wait for that lock, and no longer eleven (`KeeperTest.N5303_*`; [linuxs-lock.md](../linuxs-lock.md)).

**Until then.** `port wait` before the guest starts or the switch is bound avoids it.

**Plan.** Let the doubt carry the port's Ethernet addresses, which a verifier does not know of a packet today.

**Test.** None fails for it. `PortsTest.ANewPortsLapseIsBoundedByItsCounters` shows the lapse.
