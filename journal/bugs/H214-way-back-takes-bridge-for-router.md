# H214: Beside a selective function, a plain link on the way back may lower the TTL and forge Ethernet addresses, and reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, "On the way back the same links are routed"; promise 3.
- **Seen:** beside the manual's routed, TCP-only IPS, a plain bridge lowers UDP answers' TTL by 7 and forges their Ethernet source. All is `clean`. Forward, the same deed is a `modify`.
- **Cause:** `is_routed_to` (base/legs.cc) answers for a stage on the way back, and says yes if any packet's link to it is routed.
- **Fix:** decide it by the packet's marks, and bind the TTL into the keyed bits on the plain link, as `Steering::marked` does for the last hop.

**Test.** `tests/finds/networks/way_back_takes_bridge_for_router.py`, which is expected to fail.
