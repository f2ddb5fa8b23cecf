# H816: In capture files, the ARP of a function that has link_talk or may send reads as the last link's injection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A bridge's own ARP is 3 inject on the last link, with `link_talk` and with `--may-send` alike. Cause C. Fix: log chatter at the first capture that has it, if it reaches the exit.

**Fix.** As [H815](H815-forged-arp-blamed-on-last-link.md). With `link_talk` the frame gets the tie that a live witness gives it, and counts as policy.

**Cost.** None.

**Test.** `Around.H815_H816_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** What is left is [N2705](N2705-bridges-own-arp-accuses-link-before.md).

That is fixed too.
