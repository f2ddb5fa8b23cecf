# V907: `ping -R` is a critical `modify` on a routed link.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** A stock Linux router added its address to five pings.

**Cause.** The digest covers IP options, in which a router must record its address or time.

**Tried, and undone.** Both taps marked such a packet with its digest without that field, and an extra packet and a lost one that agreed in it were `unchecked_change`. A link could then hide any detour or change by setting the field ([N8070](N8070-urgent-pointer-hides-a-detour.md), [N8075](N8075-count-takes-a-rewrite-for-a-merge.md)), which is worse than this bug.

**Left to try.** Pair the two halves where the core pairs a change, which knows the hop, both envelopes and the time. A count needs the blanked digest as the packet's name.

**Test.** `Marks.Open_V907_*`, in simulated time, is expected to fail. `tests/bugs/field/recorded_route_accuses_routed_link.py` shows it on the real programs, and has no mark. So does `honest_network_pages_nobody.py --record` there.
