# H806: In capture files, a translating firewall's policy drops have the honest NAT behind it accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Two translating functions stand in a row, and the first blocks two datagrams. The second gets 1 modify here, and up to 953 in honest random chains. Cause A: blocked packets are not swept, so they stop the loop. Fix: as H819.

**Fix.** It went with [the rule for entering a function](../entering-a-function.md).

**Test.** `Blame.H806_*` has replaced the tester's script. That showed the bug in 60 of 60 runs before that rule, and in none of 30 with it. It takes TCP beside the blocked datagrams. Among datagrams alone we saw no finding.
