# N347: under a flood, an honest NAT that cuts some datagrams and joins others of the same length can read `inject`

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** A function that holds packets for 1 s and blocks 120 MB/s got 2 false findings among 10 joined datagrams. `9bb1a7a` gives 30.

**Cause.** Read, and not traced: in `GivenUp::take_opening`, a cut datagram's first fragment spends the mark of a joined one.

A unit test confirmed it.

**Fix.** A fragment takes a whole packet's mark first. A joined packet can use only a first fragment's.

**Test.** `Floods.ADatagramThatIsCutLeavesTheExcuseOfOneThatIsJoined`, and `tests/bugs/verdicts/flooded_nat_joins_accused.py`. The script needs a core of its own to keep
its rate, so CI does not run it.

**Cost.** None.
