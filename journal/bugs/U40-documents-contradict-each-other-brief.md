# U40: The documents contradict each other or the brief in 35 places.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The documents contradict each other or the brief in 35 places.

**How to see it.** read

**Test.** None yet.
