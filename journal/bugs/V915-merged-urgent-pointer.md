# V915: Old values in TCP's urgent pointer were a critical `modify` on a link with GRO.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Segments with no URG flag and differing pointers were merged on a link.

**Cause.** `tcp_gro_receive` compares the flags, window, acknowledgement and options, and not that pointer. So all segments get the first one's.

**Fix.** Both taps mark such a packet with its digest without that field. An extra packet and a lost one that agree in it are `unchecked_change`; see [the marks](../marking-frames.md).

**Cost.** A link may write what it likes into that field, and the block is then of unknown contents. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V915_*`, in simulated time. `tests/bugs/field/merging_link_accused_of_urgent_pointer.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
