# H809: In capture files, a duplicate ACK that a link drops after a normalizer lies in a clean block.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

promises.md, promise 3: broken when "A tampered or lost packet, even one of several copies, is in a block called clean or intact". Behind a function that renews IP ids, a link drops one of three duplicate ACKs.
For 4 of 9 victims the block is clean, and the drop is told in another. Cause B. Proposed fix: as H829, and count TCP lookalikes as a family on the hops after the function.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md). Packets that differ only in what `normalize` may change are counted as one family, as a NAT's lookalikes were.

**Test.** `Entering.H809_H810_*`. The script that first showed it passes.
