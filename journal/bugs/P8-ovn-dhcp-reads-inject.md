# P8: OVN's DHCP answer was a critical `inject`, and beside `nat` no selector could leave it out.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Debian's OVN.

**Cause.** Each tap decides by itself whether a packet is the chain's. So a chain's selectors were refused if they used anything that a function may change.

**Rule.** A selector that begins with `not` may. Each tap goes by the packet as it sees it. The witness of a function that may rewrite also ties the packets that are left out, and one that crosses the border either way is `unchecked_change`.

The trial patch only lifted the refusal. A packet that a NAT moved out of the selection then read as blocked, and so clean, if the function might drop. One that it moved in was an `inject`.

DHCP is not left out by default. A forged offer sets a guest's router and name server, and nothing tells it from the switch's own. So the operator must say `not udp port 67-68`.
Commands of earlier editions are still refused when a log is replayed.

**Cost.** Such a witness copies the packets that are left out, as one with `reject` already did.

**Test.** `Exceptions.P8_*`.
