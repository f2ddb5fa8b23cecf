# U21: Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

**How to see it.** no test

**The earlier test.** `tests/bugs/clients/backlog_counts_in_later_hour.py`, which is expected to fail. It shows the backlog. No test shows the verdicts of earlier releases.

Our first try put every node on libfaketime, 640 s ahead, and honest links were accused. That takes a faked witness and exit. We put it down to the harness, since the library moves their clocks and not the kernel's stamps on packets.

**What closed it.** A verdict of a chain that is behind counts in the hour of its `last_time`, held between when the chain was last complete and now. Our first try dated every verdict so. That moved blocks by a second at each turn of the hour, for no gain, and failed two tests.
Verdicts of releases that counted no hours stay uncounted. A report says so among its shortfalls, and the manual does for `/hours`.

**Test.** `Hours.U21_*`. We saw it fail without the fix. The earlier script passed, and is gone.
