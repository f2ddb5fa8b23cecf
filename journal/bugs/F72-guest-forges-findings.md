# F72: one tenant's guest made another tenant's chain read `tampered`

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Merged TCP with an IP length of 0 was read as a train, and its payload as datagrams of the neighbour's VNI.

**Cause.** As for F71.

**Fix.** As for F71: the kernel says that the frame is one packet in a tunnel, so only its first VXLAN header counts.

**Test.** `TunnelGatesTest.AGuestsPayloadIsNotLoggedAsAnotherChainsPackets` fails on `9bb1a7a`. The tester's script now gets no finding.

**Cost.** As for F71. An underlay with two VLAN tags must have its offloads off, or this remains possible there.
