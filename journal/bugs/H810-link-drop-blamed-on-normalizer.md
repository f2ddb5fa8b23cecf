# H810: In capture files, a duplicate ACK that a link drops before a normalizer is told as that function's drop and reroute.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

The first link drops one of three duplicate ACKs. The function that renews ids gets a drop and a reroute, and the link nothing. Cause B, and `link_to_nat` looks for packets that never came only with `nat`. Proposed fix: as H829.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md).

**Test.** `Entering.H809_H810_*`. The script that first showed it passes.
