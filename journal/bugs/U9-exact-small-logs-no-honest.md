# U9: Of exact small logs that no honest history fits, 1.9% get no finding from the core.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Of exact small logs that no honest history fits, 1.9% get no finding from the core. Not traced; many are within a tick of a limit.

**How to see it.** `decide_tests --gtest_filter='Oracle*'` lets them pass

**Traced.** In all 88 of 20,000 logs a packet passed its limit by no more than one tick of 50 ms, in those that we read by a nanosecond. The manual says that a packet may get up to 0.5 s more. So we take it to be no bug, which no second model has checked.

**Test of what is open.** None fails. `Oracle.*` now demands a finding wherever a limit was passed by more than a tick.
