# N5401: An interface in another namespace that showed a stopped guest's address keeps that guest's port blind after it has gone.

Status: fixed
Class: CAUTIOUS

**Found by.** A reviewer (a model), in the fix of [N4606](N4606-port-changes-before-it-is-seen.md).

**Cause.** After a restart or lost news, a tap looks for each absent port's address in every namespace. It heard nothing more from there, and did not look again until the next such gap.

**Rule.** The tap asks each second whether that interface is still there, and searches again once it is not. To search each second would be wrong: if it is the port's own, its guest could take another address, and the port would read `absent`.
An interface with the port's mark, or one that was heard to leave, still keeps it blind. It may have moved on to a namespace that the tap cannot list.

**Test.** `PortsTest.N5401_*`.
