# K78: an inline tagger that wakes later than usual holds packets past `max_delay`

Status: open

**Found by.** The project's own documents.

**How it showed.** 3.3 to 5.4 ms at the 99th percentile against a limit of 3, with two sockets included, in the project's earlier figures.

**Cause.** The tagger shortens its holds by the lateness that nine turns in ten stay within. The tenth may pass the limit.

**Fix.** None, and none was tried. A higher quantile would make it rarer, and cost bits on every busy machine. No margin bounds an ordinary thread's lateness.
Promise 1 excuses a tagger that stalls, but does not say how long a stall is.

**Test.** `EntryTapTest.Open_K78_NoPacketWaitsPastMaxDelayThoughATurnIsNowAndThenSlow`.

**Cost.** None.
