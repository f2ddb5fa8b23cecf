# K78: an inline tagger that wakes later than usual holds packets past `max_delay`

Status: open

**Found by.** The project's own documents.

**How it showed.** 3.3 to 5.4 ms at the 99th percentile against a limit of 3, with two sockets included, in the project's earlier figures.

**Cause.** The tagger shortens its holds by the lateness that nine turns in ten stay within. The tenth may pass the limit.

**Fix.** None, and none was tried. A higher quantile would make it rarer, and cost bits on every busy machine. No margin bounds an ordinary thread's lateness.
Promise 1 excuses a tagger that stalls, but does not say how long a stall is.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 1 excuses a tagger that "stalls while holding" a packet, and the test's turn of
2.5 ms may be called a stall. But the margin is built to be too small in one turn of ten, however even the machine, and ordinary lateness is no stall. In two runs of
tests/live_check with inline taps, 2.4% and 4.7% of packets took over 3 ms from socket to socket; the exit, which holds nothing, took 1.9 and 4.1 ms at the 99th
percentile. So those runs were too noisy to tell the two apart, and the requirements do not clear it.

**Test.** `EntryTapTest.Open_K78_NoPacketWaitsPastMaxDelayThoughATurnIsNowAndThenSlow`.

**Cost.** None.
