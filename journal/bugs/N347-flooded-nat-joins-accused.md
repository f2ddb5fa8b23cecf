# N347: under a flood, an honest NAT that cuts some datagrams and joins others of the same length can read `inject`

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** A function that holds packets for 1 s and blocks 120 MB/s got 2 false findings among 10 joined datagrams. `9bb1a7a` gives 30.

**Cause.** Read, and not traced: in `GivenUp::take_opening`, a cut datagram's first fragment spends the mark of a joined one.

**Fix.** None yet; it was found too late to be tried.

**Test.** `tests/bugs/verdicts/flooded_nat_joins_accused.py`. It needs a core of its own to keep its rate, so CI does not run it.

**Cost.** None.
