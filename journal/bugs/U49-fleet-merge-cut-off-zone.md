# U49: fleet merge --cut-off-zone overstates held packets and bytes by half.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

`fleet merge --cut-off-zone` overstates held packets and bytes by half.

**How to see it.** no test

**Test.** None yet.
