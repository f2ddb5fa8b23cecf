# F72: one tenant's guest could make another tenant's chain read `tampered`

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Merged TCP with an IP length of 0 was read as a train, and its payload as datagrams of the neighbour's VNI.

**Cause.** As for F71.

**Fix.** As for F71: the kernel says that the frame is one packet in a tunnel, so only its first VXLAN header counts. That left frames behind two outer VLAN tags, of which the helper gives no account,
and a reviewer (a model) opened the bug again. Linux now cuts [a copy](../asking-linux-how-it-cuts.md) of such a frame. A train's first piece has one segment behind the UDP header, and a tunnel's has the inner headers too.

**Test.** `TunnelGatesTest.AGuestsPayloadIsNotLoggedAsAnotherChainsPackets` fails on `9bb1a7a`, and the tester's script now gets no finding.
`CuttingTest.BehindTwoVlanTagsAGuestsPayloadIsNoOtherChainsAndATrainHidesNothing` failed before the second fix. A filter pushes its tags, since the kernel at hand has no VLAN devices.

**Cost.** As for F71. A merged UDP frame behind two tags is cut in full, up to twice at each point.
