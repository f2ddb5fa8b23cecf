# V915: Old values in TCP's urgent pointer are a critical `modify` on a link with GRO.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Segments with no URG flag and differing pointers were merged on a link.

**Cause.** `tcp_gro_receive` compares the flags, window, acknowledgement and options, and not that pointer. So all segments get the first one's.

**Tried, and undone.** Both taps marked such a packet with its digest without that field, and an extra packet and a lost one that agreed in it were `unchecked_change`. A link could then hide any detour or change by setting the field ([N8070](N8070-urgent-pointer-hides-a-detour.md), [N8075](N8075-count-takes-a-rewrite-for-a-merge.md)), which is worse than this bug.

**Left to try.** Pair the two halves where the core pairs a change, which knows the hop, both envelopes and the time. A count needs the blanked digest as the packet's name.

**Test.** `Marks.Open_V915_*`, in simulated time, is expected to fail. `tests/bugs/field/merging_link_accused_of_urgent_pointer.py` shows it on the real programs, and has no mark.
