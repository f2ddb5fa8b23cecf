# H807: In capture files, a normalizer that gives packets new IP ids is accused of UDP keepalives that run beside a TCP transfer.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A function renews IP ids. Eight keepalives beside a TCP transfer give 3 modify and 2 inject. Two of four public captures are accused behind such a function too. Cause B. Proposed fix: as H829.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md).

**Test.** `Entering.H807_H808_*`. The script that first showed it passes.
