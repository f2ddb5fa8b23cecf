# U9: A function that may send can hold an overtaken packet for 3 s, not 400 ms, with no finding.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Of exact small logs that no honest history fits, 1.9% get no finding from the core. Not traced; many are within a tick of a limit.

**How to see it.** `decide_tests --gtest_filter='Oracle*'` lets them pass

**Traced.** In all 88 of 20,000 logs a packet passed its limit by no more than one tick of 50 ms, in those that we read by a nanosecond. The manual says that a packet may get up to 0.5 s more.
`Oracle.*` now demands a finding wherever a limit was passed by more than a tick.

**What is left.** That check failed in 2 of 30,000 fresh logs, 17723693 and 17725715, both with `may_send`, which it now passes over. Such a function's exits prove no order, since each may be its own.
But if no second copy follows, they either overtook or were dropped, so no honest history fits. The core does not look back like that. Nothing was tried.

**Test.** `Firewall.Open_U9_*`.
