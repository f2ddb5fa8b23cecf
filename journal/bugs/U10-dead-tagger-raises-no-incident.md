# U10: A chain that no verifier has ever taken up still raises no incident (N2682).

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A dead tagger raises no incident until it is back, so nothing is pushed while packets pass unwatched. Readers do see `behind`.

**How to see it.** no test

**The earlier test.** `tests/bugs/clients/dead_tagger_raises_no_incident.py`, which is expected to fail. Its tagger is inline, so it shows the missing incident, and not packets that pass meanwhile.

**What closed it.** The group's leader raises a `stalled` incident, a warning, once a chain has been behind for 30 s. The verifier could not, since it may be the one that is dead.
We first meant to call it `coverage_lost`. That would be false whenever the backlog comes in whole, and would count as a gap in reports. The cost is a new value of `type`.

**Test.** `Stalls.U10_*`. We saw it fail without the fix. The earlier script passed, and is gone.

**Left.** It was found as a dead tagger that raised no incident. That case passes, and the entry stays open for [N2682](N2682-chain-without-verifier-never-stalls.md).

**Closed** with N2682.
