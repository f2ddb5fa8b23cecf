# N9200: An heir drops a full core's doubt about an extra packet that came just past a block which was settled early

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in [a review](../test-reviews-speed-busy.md) of afab6f57. Another traced it by reading. No run of a whole chain has shown it, and no release has it.

**Cause.** A block that is [settled early](../giving-up-a-mac.md) ends before its round does. An heir does not know that, so it gives the saved block what came to its connection until the round's end. Of a saved block's notes, `Judge::pass_over` tells no doubt.
This is each thing that can come to the block then, and what else tells of it:

| What came | What tells of it |
|---|---|
| A finding, or a sequel | `pass_over` makes a stray of it. |
| A flood of extra packets | It is a stray in any case. |
| A function's own packets | `ReplayedSends` counts those that no verdict has. |
| A time in which a tap did not watch | `LostTime` gives it a record. |
| An extra packet that a gap excuses, or that is doubted by its name | It gets a stray too, but for the next two rows. |
| One on the first link, in the time of a tagger's run that was not recovered | That run's packets are in other blocks, which read `no_evidence` for that time. A stray would say no more. |
| One on the first link that a full core excuses | **Nothing did.** Only its block had the doubt, so a packet that may have been forged was in no verdict. |

**Fix.** A full core's extra packet also gets a stray if it is from a time for which an earlier owner may have given verdicts (`Told::doubted`). The stray counts no packets.

**Cost.** An heir whose core is full may tell a few more `no_evidence` strays, one for each half second that it replays. That was not measured.

**Test.** `HeirOfAnEarlyBlock.N9200_*` gives the real attribution and judge a saved block and the core's output, made by hand. Without the fix no verdict comes.
