# U39: The README calls what is open "a few rare miscounts", and the manual's failure rates are those of the verifier that was replaced.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The README calls what is open "a few rare miscounts", and the manual's failure rates are those of the verifier that was replaced.

**How to see it.** read

**Test.** None yet.
