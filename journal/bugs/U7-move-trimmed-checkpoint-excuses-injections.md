# U7: A move with a trimmed checkpoint excuses injections for 6 s after a gap, and for up to 30 s more inside a function that may drop.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A move with a trimmed checkpoint excuses injections for 6 s after a gap, and for up to 30 s more inside a function that may drop. The live check was given the 6 s too.

**How to see it.** no test that fails

**Test.** None yet.
