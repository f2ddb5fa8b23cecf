# H824: When Linux's NAT passes an invalid packet untranslated, the tenant is told that the witness lost packets.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

verdicts.md, Reasons: `tap_overflow` is "The tap in `where` lost packets itself". Linux's NAT passes three invalid datagrams untranslated, and about 770 of 1,750 packets say so, at 250 packets a second.
Cause: tap/witness.cc adds an `kOverflow` lapse for each untied packet. Fix: give such doubts their own lapse and reason.

**Fix.** The cause is as read. Such doubts have their own lapse, and the reason `unchecked_change`.

**Cost.** A new reason, which clients that switch on it must handle. As many blocks are unknown as before.

**Test.** `Unchecked.H824_H833_*`. It names the new reason, so it cannot be built without the fix. The script that first showed the bug passes, with and without `--control`.
