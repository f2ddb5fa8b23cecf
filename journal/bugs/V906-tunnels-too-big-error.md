# V906: A tunnel's "fragmentation needed" was a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** One full-sized packet on a bridged VXLAN link caused it.

**Cause.** ICMP was excused only on a routed link.

**Fix.** On any link, one such error may answer each lost packet; see [the marks](../marking-frames.md). The packet is still a `drop`.

**Cost.** A link that drops a packet may lower its sender's path MTU, with no finding but that drop. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V906_*`, in simulated time. `tests/bugs/field/tunnels_too_big_error_accuses_link.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
