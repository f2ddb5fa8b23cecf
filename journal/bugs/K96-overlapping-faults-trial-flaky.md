# K96: the trial of overlapping faults could damage three disks of five, and so fail now and then

Status: fixed

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** `Trial.KeepsEveryPromiseUnderOverlappingFaults` failed on some runs.

**Cause.** The lab damages at most two disks, and waits until every replica has recovered before it damages more. But a node with a bad
table (K61), or with a hole (F2, F107), said that it had recovered. The lab was right to go on, and the product was wrong.

**Fix.** The test is unchanged. A store of a trial's size is now checked in full before it opens, so a replica that has recovered is whole.

**Test.** The tests of K61, which fail without it. The trial's own timing is not repeatable, so passes of it prove little; `faults` with the
seeds of K52 and K61 (146 and 185 overlapping faults), and 56 faults of disks alone, ran with no violation.

**Cost.** None.
