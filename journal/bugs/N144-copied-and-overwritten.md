# N144: a generic `xdp.frags` program together with an earlier tc filter that writes `skb->cb` stops a kernel tagger's chain

Status: open

**Found by.** The developer (a model), in fixing [N141](N141-xdp-copies-held-frames.md).

**How it showed.** In the test below, held packets never arrive.

**Cause.** The copy takes a returning frame's address and socket, and the filter its stamp. The frame is then held again, behind itself.

**Fix.** None. Only the frame's bytes survive both, so the next thing to try is to know it by those, or to stop holding at a point whose frames do not come back.
`9bb1a7a` used the mark, and so survived this pair, but looped behind any filter that set a mark (F115), which is far commoner.

**Test.** `GatesTest.Open_N144_AFrameMayBeBothCopiedAndOverwritten`.

**Cost.** None.
