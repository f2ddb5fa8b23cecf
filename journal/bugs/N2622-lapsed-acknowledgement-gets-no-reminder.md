# N2622: Tampering that grows 300-fold for over four minutes after its acknowledgement has lapsed is never pushed again.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: it comes again "every five minutes while it grows, unless it is acknowledged". An incident of 50 altered packets is pushed and acknowledged, and gains one packet every 10 s.
From 300 s to 570 s it gains 100 a second, so the acknowledgement lapses within seconds. It ended unacknowledged with 27,006 packets, and its only push was the first. One that nobody acknowledged came again at 312 s.
2 of 2 runs in real time, and 5 of 5 of the script, which steps a clock; its control passed.

**Cause.** Only read. `Subscription::send` sets the time of the last message whenever it reads an acknowledged growth. So the five minutes count from the lapse, and what ends sooner is never told. This is left of H1201.

**What closed it.** An incident that was seen acknowledged, and no longer is, is sent at once.

**Test.** `Subscriptions.N2622_*`. We saw it fail without the fix. The tester's script passes.

**Review of the tests,** by a second model. Since N2823 the gateway reports a lapse, so the test's feed now does too. Its timing and assertion are the same. N2823's script covers the gateway's half on the real programs.
