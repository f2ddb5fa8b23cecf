# K89: A finding among identical packets holds up the chain's verdicts for up to 4 s

Status: open

**Found by.** The project's own documents.

**How it showed.** Readers are told that they are behind.

**Cause.** The count waits for the copies to pause, and verdicts are given in one order.

**Fix.** Not tried. A shorter count would accuse a hop that stalls within its limit of 3 s, so other flows' verdicts would have to pass the
waiting one, and the mark assumes that they do not.

**Test.** `Played.Open_K89_ADropAmongCopiesDelaysNoVerdict`.

**Cost.** None yet.
