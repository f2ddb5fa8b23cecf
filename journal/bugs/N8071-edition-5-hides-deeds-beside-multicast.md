# N8071: On a chain of edition 5, any multicast let a link forge packets for groups with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 0 of 20 forgeries beside four multicasts a second were told, where 0.7.0 told all. It came with [the marks](../marking-frames.md), so no release had it.

**Cause.** `Addressing::may_be_flooded` had lost its test that a sender's tap logged this very digest, so any lapse `elsewhere` within 3 s would do.

**Fix.** That test is back. A reroute from a checkpoint has no digest, and is itself the proof that a tap above had the packet.

**Cost.** As in 0.7.0, runs during such a lapse are not brief, and their digests are kept for 40 s. Edition 6 gives no such lapses.

**Test.** `MarkedGroups.N8071_*`, in simulated time. `tests/bugs/core/edition_5_hides_deeds_beside_multicast.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load. Its argument is 0.7.0's program.
