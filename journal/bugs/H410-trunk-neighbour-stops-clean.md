# H410: On a shared trunk, two packets a second to a neighbour with a shorter max_delay keep a quiet chain from reading clean.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** A chain that was 98% clean had no clean packet.

**Cause.** A frame of two chains of a trunk was treated as a train, so both chains shared their queues, and the shorter `max_delay`, for a second.

**Fix.** Chains on a trunk never mix. Every frame of such a connection has the same two owners, so those frames have a queue of their own. They wait for the spells of both chains, if both allow the delay.

**Cost.** None.

**Test.** `TrunkTest.H408_H410_*`.

**Ran.** The tester's script: 2,496 of 2,520 packets were clean.
