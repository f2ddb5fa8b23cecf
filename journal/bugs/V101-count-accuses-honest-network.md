# V101: A counted chain told a router's errors and a flooded multicast as critical tampering.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Each of 48 honest events gave findings while the chain was counted.

**Cause.** The excuses lived in `Attribution`, which a count does not pass.

**Fix.** Tallies have the marks, and the count asks the same class as the core; see [the marks](../marking-frames.md). Each story about marks is told to both. So is each of the core's own stories that has no instances, selectors or rewriting.

**Cost.** A count has no connections, so there any loss on a link excuses an answer. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Paths/Marks.*/Count`, in simulated time. `tests/bugs/core/count_accuses_honest_network.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
