# P18: Two queries that a NAT gave two backends were a `modify`, with no hint of `flush`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Linux's DNAT and a program on NFQUEUE: 20 findings for 20 pairs.

**Cause.** The function does translate one connection in two ways, which `flush` allows and `nat` alone does not. But `blame_lookalike` gave no hint for a broken translation, and a tie had room for only five permissions.

**Rule.** A finding names `flush` in `explained_by` if that permission would have excused it. The manual lists the case. The finding stays: a function that moves a live connection unasked is what `nat` must catch.

**Test.** `BothWays.P18_*`, and `Ties.NameEachPacketByItsRankAndSurviveTheWire`.
