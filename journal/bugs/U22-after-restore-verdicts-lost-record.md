# U22: After a restore, the verdicts_lost record of a chain that had no verdict begins in 1970.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a restore, the `verdicts_lost` record of a chain that had no verdict begins in 1970.

**How to see it.** no test

**Test.** None yet.
