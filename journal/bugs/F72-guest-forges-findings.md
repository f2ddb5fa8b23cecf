# F72: behind two outer VLAN tags with offloads on, one tenant's guest can still make another tenant's chain read `tampered`

Status: open

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Merged TCP with an IP length of 0 was read as a train, and its payload as datagrams of the neighbour's VNI.

**Cause.** As for F71.

**Fix.** As for F71: the kernel says that the frame is one packet in a tunnel, so only its first VXLAN header counts.

**Test.** `TunnelGatesTest.AGuestsPayloadIsNotLoggedAsAnotherChainsPackets` fails on `9bb1a7a`. The tester's script now gets no finding.

**Cost.** As for F71. An underlay with two VLAN tags must have its offloads off, or this remains possible there.

**Review.** A reviewer (a model) opened this again: a caveat is no fix, and promises 4 and 9 know no such exception. It is mended for one tag or none.
What is left is from reading `is_train`, and has no test: the kernel at hand has no VLAN devices. The test above would show it at `a:tx`, with its
tunnels on two stacked ones.
