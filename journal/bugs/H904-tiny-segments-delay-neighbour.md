# H904: One tenant's 3 s flood of merged frames with tiny segments delays another tenant's verdicts by several seconds (K85).

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** Promise 9: "one tenant's flood does not delay another's verdicts".

**What happens.** For 3 s a tenant sends 1.6 Gbit/s of merged frames with a segment size of 1 through a function with `nat` and `normalize`. A quiet tenant's verdicts take about 8 s, and its reader is told that it is behind.
The same bytes with a segment size of 1,500 leave them at 0.9 s.

**Cause,** from reading. The ring is shared by bytes (`has_share`, kernel/programs/copy.h), but a tap's work is by packets. Shedding stops only new records:
`Reader::sheds` (kernel/reader.cc) passes over those in the ring only if another chain is short of room. So the tap cuts and logs all of them before it reaches the neighbour's.

**Runs.** 2 of 2, at 8.0 and 7.7 s. The control passed. 207f277 was not run.

**Fix.** A tap only counts the records of a shed chain once they are 250 ms old.

**Test.** `WatcherTest.H904_AShedChainsBacklogIsOnlyCounted`. In the tester's script the neighbour's slowest verdict then took 1.6 s. [K85](K85-flood-delays-neighbours.md) has the other floods.
The new tests were not run without the fix.

**Cost.** The flooding chain loses those packets' coverage too.
