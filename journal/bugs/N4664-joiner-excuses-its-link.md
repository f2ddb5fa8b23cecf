# N4664: From an instance's listing until its tap is found up, a drop on the link to its stage is only doubted, though the packet was bound for another instance.

Status: open
Class: CAUTIOUS

**Found by.** The developer of [P25](P25-lost-follower-blinds-instance.md), and a reviewer (models).

**Cause.** No log says which instance a packet was bound for. If the new tap is inline or an exit, or its function may drop, a packet that went to it has the logs of a dropped one, so that part is a limit.
Two parts are not. A packet that passes a kernel tap unlogged, at a function that may not drop, must turn up below, so one that never does was dropped, on one of three hops.
And the excuse lasts until the verifier finds the tap up, up to 1 s after its log began.

Those blocks are `tap_blind`, with an incident. Every other hop keeps its findings.

**Test.** `Instances.P25_OneThatJoins*` bounds it.
