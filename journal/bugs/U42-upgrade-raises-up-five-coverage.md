# U42: An upgrade raises up to five coverage_lost incidents a chain, and two restarts of 2 s within 30 s make a warning.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

An upgrade raises up to five `coverage_lost` incidents a chain, and two restarts of 2 s within 30 s make a warning.

**How to see it.** no test

**Test.** None yet.

**By a study (a model),** each incident is true, and promise 4 demands it. The 10 s are the incident's span, as the manual now says.
