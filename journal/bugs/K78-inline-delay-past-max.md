# K78: an inline tagger that wakes later than usual holds packets past `max_delay`

Status: fixed
Class: HARM

**Found by.** The project's own documents.

**How it showed.** 3.3 to 5.4 ms at the 99th percentile against a limit of 3, with two sockets included, in the project's earlier figures.

**Cause.** The tagger shortens its holds by the lateness that nine turns in ten stay within. The tenth may pass the limit.

**Fix.** One was built (`89c8cf2`) and undone, since honest traffic stopped reading clean ([N561](N561-one-stall-shortens-holds.md)). Holds left room for the worst of the last 2,048 to 4,096 wake-ups, up to a third of `max_delay` as before. In two pairs of
`bench cluster --attach inline --rate 2000 --chains 20 --servers 1` on a busy machine, the 99th percentile of added delay fell from 3.5 and 3.2 ms to 2.4 and 2.8. The 99.9th was still 4.8 and 5.0.

Even that left a wake-up that is later than any recent one, or than that third. The first cannot be foreseen: whatever the hold, a thread that wakes late enough passes the limit. To lift the third was simulated
with `bench channel --max-delay 600us`, which leaves the holds that the test's turn of 2.5 ms would. Coverage at 25 packets/s fell from 99.9% to 0.02%, and of the mix at 100 to 79%. One stall would do that to every slow chain.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 1 excuses a tagger that "stalls while holding" a packet, and the test's turn of
2.5 ms may be called a stall. But the margin is built to be too small in one turn of ten, however even the machine, and ordinary lateness is no stall. In two runs of
tests/live_check with inline taps, 2.4% and 4.7% of packets took over 3 ms from socket to socket; the exit, which holds nothing, took 1.9 and 4.1 ms at the 99th
percentile. So those runs were too noisy to tell the two apart, and the requirements do not clear it.

**Tests while it was open.** `SparseEntryTapTest.Open_K78_LeavesRoomForAWakeUpThatIsOnlyNowAndThenLate`, which that fix passed, and `EntryTapTest.Open_K78_NoPacketWaitsPastMaxDelayThoughATurnIsNowAndThenSlow`.

**Second fix.** Holds leave room for the third worst of the last 256 wake-ups, so one or two stalls shorten nothing, and N561's test still passes. Lateness past that, or past a third of `max_delay`, is what promise 1 calls a stall.

**Test.** The first of those passes now. The second had a turn of 2.5 ms, which is such a stall, so `EntryTapTest.K78_APacketWaitsPastMaxDelayOnlyForAsLongAsTheTaggerStalls` replaces it and bounds the excess.
A model that did not write it checked that: it holds every prompt turn to `max_delay`, and a slow one to its own excess.
It leaves out the first 10,000 turns, in which the tagger learns its lateness. This entry has no figures of the second fix on the real programs.
