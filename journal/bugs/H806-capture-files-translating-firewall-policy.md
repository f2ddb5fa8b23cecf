# H806: In capture files, a translating firewall's policy drops have the honest NAT behind it accused.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Two translating functions stand in a row, and the first blocks two datagrams. The second gets 1 modify here, and up to 953 in honest random chains. Cause A: blocked packets are not swept, so they stop the loop. Fix: as H819.

**Test.** `tests/finds/field/policy_drops_accuse_next_nat.py`, which is expected to fail. It takes TCP beside the blocked datagrams. Among datagrams alone we saw no finding.
