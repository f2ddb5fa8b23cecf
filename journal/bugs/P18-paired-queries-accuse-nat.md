# P18: Two queries that a NAT gave two backends were a `modify`, with no hint of `flush`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Linux's DNAT and a program on NFQUEUE: 20 findings for 20 pairs.

**Cause.** The function does translate one connection in two ways, which `flush` allows and `nat` alone does not. But `blame_lookalike` gave no hint for a broken translation, and a tie had room for only five permissions.

**Rule.** A finding names `flush` in `explained_by` if that permission would have excused it. The manual lists the case. The finding stays: a function that moves a live connection unasked is what `nat` must catch.

**A wrong turn.** The trial patch gave the hint as a lacking permission, which also says which packet left. In capture files that took the packet out of its family of lookalikes, and 2 of 300 honest random NATs were accused after a step of the clock. ee3e5331 accuses none.
We saw it only because an open bug's test, U11's, began to pass. The hint is now a member of its own, and changes no finding.

**Test.** `random_lookalikes.py --seeds 173 173` and `295 295` for that, `BothWays.P18_*`, and `Ties.NameEachPacketByItsRankAndSurviveTheWire`.
