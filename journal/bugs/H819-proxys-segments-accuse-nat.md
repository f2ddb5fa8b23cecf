# H819: In capture files, an honest NAT is accused of every TCP segment that a proxy before it may send.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A function with `--may-send` opens a TCP connection, and the NAT behind it gets 200 modify for 200 segments. Cause A. Proposed fix: enter the packet that `enter_all_for` found, or keep `Originals` in order of time.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md). Packets wait to enter in order of time, whichever capture first had them.

**Test.** `Entering.H819_*`. The script that first showed it passes.
