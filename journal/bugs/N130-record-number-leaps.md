# N130: after a verifier finds its saved mark unreadable, the record of the gap has a huge block number, and that flow's next blocks have lower ones

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** `UnreadableState` threw away every "out of order" of the audit (K102). Asked only that each flow's numbers rise, it showed the
pool's record as block 4503599627370523, and then block 12.

**Judgement.** This breaks promise 6, that a flow is read in block order. The number leaps so that no name is used twice, but the record stays in the
pool's flow. No verdict's outcome is wrong, and the blocks themselves keep their order. It takes a damaged or forged mark. A flow of its own for such
a record would mend it; no fix was tried.

**Test.** `FalseState.Open_N130_AFlowStaysInBlockOrderAfterAnUnreadableMark`.
