# H805: In capture files, a TCP segment that a link alters before a NAT is also told as the NAT's deed.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

The first link alters one TCP segment. For 3 of 4 victims the honest NAT gets a modify too. Cause A. Proposed fix: as H819.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md). Packets wait to enter in order of time, whichever capture first had them.

**Test.** `Entering.H805_*`. The script that first showed it passes.
