# U21: Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

**How to see it.** no test

**Test.** `tests/bugs/clients/backlog_counts_in_later_hour.py`, which is expected to fail. It shows the backlog. No test shows the verdicts of earlier releases.

Our first try put every node on libfaketime, 640 s ahead, and honest links were accused. That takes a faked witness and exit. We put it down to the harness, since the library moves their clocks and not the kernel's stamps on packets.
