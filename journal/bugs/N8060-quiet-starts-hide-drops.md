# N8060: Each quiet start of a machine hides its neighbours' drops, on a routed link and in edition 5.

Status: fixed
Class: CLEAN

**Found by.** A model that tested the real programs after the fix of [R802](R802-unread-frames-read-drop.md), before its release. Its figures are not our runs. With a start every 2 s, 5 to 15 of 40 drops were told. 0.7.0 told all.

**Cause.** A tap device with no qdisc may hold a whole ring of frames, and its lapse excused so many. Where nothing says whose a packet is, they were anyone's.

**Rule.** That frames only *may* wait is no reason to doubt a neighbour's packet. A tap tells such a lapse only if it can name the guest. A count ignores it, and so does the full path on a routed link. Without `mac own` it covers only the row's addresses and groups.
It still covers a packet whose header a new owner has yet to learn, for up to 3 s.

**Cost.** R802 is open again in those cases. We did not keep the qdisc's exact count for them: it counts broadcasts too, and each would excuse a neighbour's drop.

In edition 5 such a device also held the log back for as long as the keeper waited for Linux's lock. It no longer does.

**Test.** `PortsTest.N8060_*`, `KeeperTest.N5304_AndInEdition5*`, `PortDoubts.N8060_*`, and `tests/bugs/cloud/quiet_starts_hide_drops.py`, which alone covers the routed link. No test covers the count. `PortDoubts.N8060_*` passed before too: it guards against N8061's fix widening this lapse.
The script has no mark, since it was not run 20 times under load. `PortsTest.R802_FramesThatWait*` asked for the lapse in edition 5 too. That half is now `Open_R802_*`.
