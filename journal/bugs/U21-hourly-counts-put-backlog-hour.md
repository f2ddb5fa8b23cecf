# U21: Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Hourly counts put a backlog in the hour in which it ended, and leave out all verdicts of earlier releases.

**How to see it.** no test

**Test.** None yet.
