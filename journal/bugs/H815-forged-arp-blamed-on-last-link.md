# H815: In capture files, ARP that a function forges is put down to the last link.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

ARP that a function or the first link forges is `inject` on the last link. Cause C. Fix: as H816.

**Test.** `tests/finds/field/forged_arp_blamed_on_last_link.py`, which is expected to fail.
