# H808: In capture files, a normalizer that gives new IP ids to a stream of like datagrams is accused of dropping over half of all traffic.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

The same function, with 50 like datagrams a second: about 700 of 1,200 packets read drop, though all arrive. Cause B; ties far ahead then move `reached_` past the other packets. Proposed fix: as H829.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md).

**Test.** `Entering.H807_H808_*`. The script that first showed it passes.
