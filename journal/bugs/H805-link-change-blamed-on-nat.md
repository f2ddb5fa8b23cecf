# H805: In capture files, a TCP segment that a link alters before a NAT is also told as the NAT's deed.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

The first link alters one TCP segment. For 3 of 4 victims the honest NAT gets a modify too. Cause A. Fix: as H819.

**Test.** `tests/finds/field/link_change_blamed_on_nat.py`, which is expected to fail.
