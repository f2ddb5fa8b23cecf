# U14: The refused commit f0fae264 had five open WRONG entries with no tests, of which up to four may be in this commit too.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The refused commit f0fae264 had five open WRONG entries with no tests, of which up to four may be in this commit too. The fifth, N1831, a surplus finding, was that work's own regression. The others' text could not be read.

**How to see it.** no test

**Test.** None yet.
