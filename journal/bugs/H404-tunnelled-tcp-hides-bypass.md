# H404: While merged TCP crosses a veth inside VXLAN, forged packets that get past the exit's filter are not noticed and the chain reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** witness-guide.md, "Frames that get past a tap": on "A veth" the tap notices "A single frame". This veth has no shaper, and all its offloads are on.
- **What happens:** While 4 Mbit/s of TCP crosses the exit's VXLAN `tx` point, 100 forged packets pass it by `PACKET_QDISC_BYPASS`. The server takes all. The blocks are clean, no record says `tap_blind`, and health is ok.
- **Cause:** `count_frame` (programs/count.h) counts a frame that is merged in a tunnel as its segments, though the veth passes it whole and counts 1. The difference is standing credit for unseen frames.
  By the code the same holds for merged frames with a VLAN tag.
- **Runs:** 3 of 3. **207f277:** yes, it has no such comparison.
- **Fix:** Count such a frame as 1 where the device's features let it pass whole. Or else state the exception.

**Test.** `tests/finds/plane/tunnelled_tcp_hides_bypass.py`, which is expected to fail.
