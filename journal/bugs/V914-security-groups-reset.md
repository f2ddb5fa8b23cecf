# V914: The reset of a security group that rejects was a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Five refused connections on a `switched` link raised a critical incident beside their labelled drops.

**Cause.** Nothing excused a link's reset.

**Fix.** On a chain with a switched or routed link, one reset or error may answer each lost packet of its connection; see [the marks](../marking-frames.md).

**Cost.** Taps of such a chain mark every reset, at about 15 bytes each. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V914_*`, in simulated time. `tests/bugs/field/rejecting_security_group_critical.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
