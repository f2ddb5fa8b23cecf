# U19: Among copies a policy drop is counted in another copy's block, once 14 s late.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Among copies a policy drop is counted in another copy's block, once 14 s late.

**How to see it.** `tests/live_check` allows it

**Why it may be a limit.** The logs are the same if the function held each copy until the next came, and blocked the last. No second model has checked this.

**Test of what is open.** `Firewall.Open_U19_*`.
