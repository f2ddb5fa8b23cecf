# N4720: A false answer to ARP read clean, at a firewall that has a later stage's Ethernet address.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), by reading the fix of [P15](P15-stale-neighbour-blames-link.md). It was in no release.

**Cause.** A function with a later stage's address was taken for a bridge, whose witness leaves out a frame for nobody in silence. But routers on two segments may share an address, as two VRRP groups of one number do.
A packet that such a firewall sent to a forged address then seemed to be blocked by its policy.

**Rule.** A function that may drop is never taken for a bridge. The silence only kept a bridge from earning excuses for its own drops, and this one needs none.

**Cost.** At a bridge that may drop, each flooded frame for nobody can turn one blocked packet into `unchecked_change`. A router of a shared address that may not drop gets a `drop` for what it sends to nobody.

**Test.** `Addresses.N4720_*`. It was not run without the fix.
