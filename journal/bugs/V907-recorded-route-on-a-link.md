# V907: `ping -R` was a critical `modify` on a routed link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** A stock Linux router added its address to five pings.

**Cause.** The digest covers IP options, in which a router must record its address or time.

**Fix.** Both taps mark such a packet with its digest without that field. An extra packet and a lost one that agree in it are `unchecked_change`; see [the marks](../marking-frames.md).

**Cost.** A link may write what it likes into that field, and the block is then of unknown contents. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V907_*`, in simulated time. `tests/bugs/field/recorded_route_accuses_routed_link.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
