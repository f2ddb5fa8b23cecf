# U34: A lone chain is never clean beside Cilium, nftables ingress, RPS, generic XDP or a switch in user space, or under about 25 packets/s.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A lone chain is never clean beside Cilium, nftables ingress, RPS, generic XDP or a switch in user space, or under about 25 packets/s.

**Test.** `RxHarmTest.Open_U34_*`, for nftables.
