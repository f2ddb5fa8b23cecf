# N5401: An interface in another namespace that showed a stopped guest's address keeps that guest's port blind after it has gone.

Status: open
Class: CAUTIOUS

**Found by.** A reviewer (a model), in the fix of [N4606](N4606-port-changes-before-it-is-seen.md).

**Cause.** After a restart or lost news, a tap looks for each absent port's address in every namespace. It hears nothing more from there, and does not look again until the next such gap.
So the port stays blind, with an incident, until its guest starts or its row is deleted. A tenant with a namespace of its own can show any address that it knows.

**Not tried.** To look again every few seconds while a port is blind for this reason.

**Test.** `PortsTest.Open_N5401_*`.
