# N2713: If a function repeats a segment and its output was captured merged, the honest next link is accused too.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. A bridge sends one of 400 segments twice. Beside the right `inject` at the bridge, the next link has 1 `inject` and a `drop` of 0 packets. It was the same before 91793803.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** The extra part of a merged frame got a digest from the whole frame, and was not kept. A later capture that cut the stream otherwise could not know it.

**Fix.** It is [cut out](../packets-inside-merged-frames.md) and kept as a packet of its own.

**Cost.** None known.

**Test.** `MergedDeeds.N2713_*`, for each hop and each choice of merged captures. The script that first showed the bug passes, and failed before the fix.
