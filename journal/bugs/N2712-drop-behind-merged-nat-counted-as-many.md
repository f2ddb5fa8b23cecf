# N2712: If a NAT's output was captured merged, one segment that the next link drops is told as four drops.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** captures.md: "A packet has arrived once each of its bytes has, exactly once." The NAT's output has four segments to a frame, and the exit has them singly, but for one. That is 4 `drop`, though three of those arrived whole. It was the same before 91793803.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** The translated frame went on as one packet that stood for four. It arrived whole or not at all.

**Fix.** Once a later capture shows it in other frames, or altered, each of its packets is [cut out](../packets-inside-merged-frames.md) and has its own fate.

**Cost.** None known.

**Test.** `MergedDeeds.N2712_*`. The script that first showed the bug passes, and failed before the fix. The test also showed that one segment which the NAT itself altered or repeated made drops of its merged frame's others. That is mended too.
