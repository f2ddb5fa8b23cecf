# U9: Of exact small logs that no honest history fits, 1.9% get no finding from the core.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Of exact small logs that no honest history fits, 1.9% get no finding from the core. Not traced; many are within a tick of a limit.

**How to see it.** `decide_tests --gtest_filter='Oracle*'` lets them pass

**Test.** None yet.
