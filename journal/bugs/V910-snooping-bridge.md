# V910: Multicast with no listener was the `drop` of a bridge that snoops.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Ten SSDP packets gave ten findings against the link alone.

**Cause.** On a chain with no `mac`, no log said that a frame was for a group.

**Fix.** It is marked, and its loss on a link is a minor `drop` that names the sender; see [the marks](../marking-frames.md).

**Cost.** Such a loss does not count in the chain's drop rate. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V910_*`, in simulated time. `tests/bugs/field/snooping_bridge_accused.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
