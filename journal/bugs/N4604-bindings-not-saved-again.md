# N4604: After one failed write a tap never saves whose an interface is, so a restart follows the name to a stranger.

Status: fixed
Class: SECURITY

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

**How it showed.** By reading, and then in the test. A disk that is full for a moment is enough.

**Cause.** `Bindings::save` forgot the change as it began the write.

**Rule.** A write that fails is tried again every 5 s, and as the tap stops.

**Test.** `PortsTest.N4604_*`.
