# V105: A flooded multicast, or a router's errors, read `tampered` at 1,000 packets/s.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** From the 8,192nd packet on, the multicast was a `drop` at a router and the errors a critical `inject`.

**Cause.** Past that cap findings are counted and have no names, and both excuses were worked out from names.

**Fix.** The core asks about each missing and extra packet before it counts a flood, and an excused one never becomes a half; see [the marks](../marking-frames.md).

**Cost.** A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V101_V105_*`, in simulated time. `tests/bugs/core/busy_honest_network_accused.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
