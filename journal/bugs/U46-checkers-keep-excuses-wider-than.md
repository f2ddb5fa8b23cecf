# U46: The checkers keep excuses that are wider than their proofs or the promises.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The checkers keep excuses that are wider than their proofs or the requirements.

**How to see it.** read

**Test.** None can be expected to fail: it is a gap in checking, with no known fault of the product's behind it.
