# U19: Among copies a policy drop is counted in another copy's block, once 14 s late.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Among copies a policy drop is counted in another copy's block, once 14 s late.

**How to see it.** `tests/live_check` allows it

**Test.** None yet.
