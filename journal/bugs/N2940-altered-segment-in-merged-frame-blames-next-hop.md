# N2940: If a segment is altered and then captured merged, an honest later hop is accused of altering it too.

Status: fixed
Class: WRONG

**Found by.** A tester's (a model's) random captures gave the lead, and a developer (a model) repeated it on the real programs of 518afbab.

**How it showed.** Promise 4. One flipped byte gave one `modify` at its hop, and another wherever a later capture cut the stream otherwise.

**Cause.** Inside a merged frame the altered segment was named after the packet that it had been. By itself it was named after its bytes.

**Fix.** As [N2713](N2713-replay-in-merged-frame-accuses-next-link.md): it is [cut out](../packets-inside-merged-frames.md), and later captures are compared with that.

**Cost.** None known.

**Test.** `MergedDeeds.N2940_*`, which fails without the fix. The random chains that first showed the bug pass.
