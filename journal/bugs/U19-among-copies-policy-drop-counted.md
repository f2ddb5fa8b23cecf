# U19: Among copies a policy drop is counted in another copy's block, once 14 s late.

Status: not a bug
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Among copies a policy drop is counted in another copy's block, once 14 s late.

**How to see it.** `tests/live_check` allows it

**Why it may be a limit.** The logs are the same if the function held each copy until the next came, and blocked the last.

**Second check,** by a model that did not write that. It holds. Both histories are honest, every block is rightly vouched for, and the total is exact. To count the drop early would be false if the last copy then came out, and a verdict is final.
The manual says where it is counted. Where other packets overtake the blocked copy, it counts in its own block.

**Test.** `Excuses.U19_*` has both cases.
