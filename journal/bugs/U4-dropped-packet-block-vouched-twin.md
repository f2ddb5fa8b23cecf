# U4: A dropped packet's block is vouched for if its twin passed a blind instance, came just after a gap's shadow, or is older than the chain.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A dropped packet's block is vouched for if its twin passed a blind instance, came just after a gap's shadow, or is older than the chain. The requirements except only K2 and K3.

**How to see it.** no test that fails

**Why it may be no bug.** In each case identical bytes passed every point in time, and promise 3 lets a drop and a replay cancel within a stated window. The cautious answer would make every block unknown for 3 s after each gap and each chain's start. It was not tried, and no second model has checked this.

**Test of what is open.** `Firewall.Open_U4_*`.
