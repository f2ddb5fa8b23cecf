# H815: In capture files, ARP that a function forges is put down to the last link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

ARP that a function or the first link forges is `inject` on the last link. Cause C. Fix: as H816.

**Fix.** Chatter was left out of every capture but the exit's. It is now logged at the first capture that has it, if it reaches the exit, so the finding names that hop.

**Cost.** A capture of a function's input that also holds what the function sends backwards has the link before it accused.

**Test.** `Around.H815_H816_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
