# N3440: A live function with no `retag` can free a held frame in any VLAN once a later copy has passed, and it reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba.

**How it showed.** permissions.md: "A frame must leave a function with the VLAN tags that it entered with, or its block is `unchecked_change`."
A firewall that may drop held a keepalive of VLAN 30. It passed a copy that came 4.5 s later, and then let the first out in VLAN 40. Every block was clean or intact (3 runs of 3).
It is a regression from [N3046](N3046-copies-move-to-blocked-copys-vlan.md)'s fix, in e3e32705. 73ce32a2 (2 runs) and 518afbab (1 run) say `unchecked_change`.
The other side of it is a doubt: if the later copy enters in another VLAN and is still inside, an honest release is `unchecked_change` (1 run).

**Cause.** `VlanWatch::enter` gives an entry up when a copy comes 4 s after it, though a function that may drop can hold a packet for 30 s. The copy's exit then erases the digest, and `admit` lets a frame with no entries leave in any VLAN.

**Test.** `tests/bugs/verdicts/held_frame_moves_vlan_after_retry.py`. In its control the copy comes after 3 s.

**Fix.** A packet of which a copy was given up stays known after its other copies have left, so a further exit is held to their VLANs. The same script is now marked as fixed. The doubt of an honest release stays.

**Cost,** found by a tester (a model). An honest release is now also a doubt after a later copy in another VLAN has left: [N3480](N3480-held-frame-follows-copy-to-vlan.md).
