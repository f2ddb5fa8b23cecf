# H831: Frames that the exit's capture says it lost are told as a link's drops, if a NAT's output was captured merged.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md: as many packets as a file says it lost "are not drops". The NAT's output is captured merged, and the exit loses 3 frames and says so. That reads as 9 drop. Cause (likely): one lost piece loses all the packets
in its successor's `merged`, and `most_merged_` counts only this capture's own merging. Fix: let each lost frame excuse all of those.

**Fix.** The cause is as read. A lost frame excuses as many packets as any one frame has stood for, counting those that a function's merged output held.

**Cost.** Such a count excuses more.

**Test.** `Entering.H831_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
