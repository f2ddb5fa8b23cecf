# F68: a link rewrites a live TCP stream with segments that GRO merges, and the blocks are clean

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** The server read the link's bytes in place of the client's, with no finding. Such frames also bought excuses for real drops, and hid a function's forgeries.

**Cause.** A tap that could not tell a merged frame's IP ids counted it as missed. A link can make any frame so, and a miss alone gave no verdict.

**Fix.** A frame is always logged. One that cannot be cut is logged whole, so a link's own is an `inject`. The ids now come [from Linux itself](../asking-linux-how-it-cuts.md).
The other frames that were counted as missed are read too: merged GRE and other tunnels, frames over 64 KiB, and fragments (K7). Only the tagger, which has no link
before it, still counts the kinds of N121. A miss now gives a record (N5).

**Test.** `tests/bugs/kernel/merged_injection_alters_stream.py` and `function_hides_in_merged_frames.py`, `ReaderTest.AMergedFrameThatCannotBeCutIsLoggedWholeAndExcusesNothing`
and `CuttingTest.AMergedFrameOfOver64KiB`. Four tests of the old guesses went with them, and `CuttingTest` has their cases against Linux. Merged GRE is not tested: the build machine's kernel has no GRE.

**Cost.** N121 was `unverifiable`, and can now be a false finding. The programs have two more sizes of record, up to 512 KiB.
