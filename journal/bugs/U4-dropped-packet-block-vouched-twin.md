# U4: A dropped packet's block is vouched for if its twin passed a blind instance, came just after a gap's shadow, or is older than the chain.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A dropped packet's block is vouched for if its twin passed a blind instance, came just after a gap's shadow, or is older than the chain. The brief excepts only K2 and K3.

**How to see it.** no test that fails

**Test.** None yet.
