# H825: In capture files, one altered packet counts as a drop and an injection if its connection's path is a few milliseconds faster.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

verdicts.md: "no packet is counted twice, unless its address or port was changed." If a quiet connection's path is 3 ms or more faster than the rest, one altered packet is 1 drop and 1 inject.
Cause (likely): `Aligner::place_unknown` bounds it by the next anchor, so it seems to leave before it entered. Fix: let an unknown packet pair with a missing one of its connection up to 400 ms later.

**Fix.** The cause is as read. An unknown packet's upper bound reaches to the entry of its connection's next packet, if that is within 400 ms and does not come. To widen every unknown packet's would blur each injection's block.

**Cost.** An injection, and a drop of its connection's next packet on that hop, now read as one `modify`, as they do in the other order.

**Test.** `TwoPaths.H825_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
