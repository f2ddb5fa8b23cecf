# H215: By marking a tunnel's outer header, a link turns the tenant's ECT(0) into ECT(1), and that reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** verdicts.md, `modify` is "on a link any change to the envelope", which holds ECN.
- **Seen:** a switch sets ECT(1) in VXLAN's outer header. The tenant's ECT(0) packets arrive as ECT(1), and read `clean`.
- **Cause:** `is_dropped_for_congestion` (kernel/addressing.cc) looks only for an outer CE over a packet that cannot carry it.
- **Fix:** treat an outer ECT(1) over an inner ECT(0) as astray too.

**Test.** `tests/finds/networks/outer_ecn_changes_packet.py`, which is expected to fail.
