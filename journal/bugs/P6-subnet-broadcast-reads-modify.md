# P6: An untouched subnet broadcast was a critical `modify`.

Status: fixed
Class: WRONG

**Found by.** Two testers (models), with NetBIOS's datagrams.

**Cause.** A point with a `mac` took a group's Ethernet address only with an IP address from 224 up. Its tap marked any other such frame, and the mark read as the link's change.

**Rule.** No frame for a group is marked. Its addresses are in its envelope, so a link that changes them is caught anyway.

- A datagram to the broadcast address of a subnet that its sender may be in is an ordinary packet.
- Any other packet for one host in a broadcast frame is `unchecked_change`, since a false answer to ARP could make a router discard it.
- A copy of a broadcast or multicast that the switch floods to another point was a `reroute`. Its block is now `misaddressed`. One that no tap above has logged is still an `inject`.

[The decision](../senders-addresses.md) has the options. What is left is [N4250](N4250-frame-for-another-stage.md).

**Test.** `Addresses.P6_*`.
