# U2: A replay of one of three copies on the first link gets no finding, and nothing excuses that.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A replay of one of three copies on the first link gets no finding, and nothing excuses that. Not traced to product or checker.

**How to see it.** Run once: `simulate --seed 906811733000168` fails with `finding_missing`

**Test.** None yet.
