# N3222: A quick syslog receiver that takes over 2 s to close gets only one incident for each connection.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is left of N3020.

**How it showed.** push.md: "Each incident arrives at least once, within 5 s of being saved". A receiver reads up to 5,000 messages a second, and takes 2.5 s to close, as one may that first flushes them.
`chain apply` adds 300 chains. After 45 s it had 172 of their incidents (2 of 2 runs). In the control it takes 0.3 s, and all came in 3 s.
518afbab does not have it: all came in 8 s.

**Cause.** Only read. It came with the fix of N2821. `Subscription::pace` shrinks every batch that takes over 2 s, though smaller ones are no quicker. The fix of N3020 leaves out only the delay before the first byte.

**The earlier test.** `tests/bugs/clients/slow_close_shrinks_batches.py`.

**Fix.** A batch of one, or one that is half as large as the last and not a quarter quicker, shows what any batch costs. That much is left out of a batch's time.
Going by the quickest batch so far was rejected on paper: a slow reader's batches would have grown to 5 s, and critical incidents would wait behind them.

**Test.** `Subscriptions.N3222_*`. The tester's script passed, with all 300 in 10 s, and is gone.

**Review of the tests,** by a second model. The new test has the script's 300 incidents and 2.5 s, and allows 12 s where that allowed 45. By reading, it fails without the fix.
