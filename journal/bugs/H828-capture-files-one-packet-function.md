# H828: In capture files, one packet that a function with nat and normalize sends twice is told as two deeds on another connection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A function with `nat,normalize` repeats one ACK. That is 1 inject and 1 modify, both on a connection that began 3.5 s later. Cause B: the copy takes the next connection's ACK, and so on to the end. Fix: as H829.

**Fix.** It went with [the rule for entering a function](../entering-a-function.md).

**Test.** `Blame.H828_*` has replaced the tester's script. That showed the bug in 60 of 60 runs before that rule, and in none of 30 with it.
