# N2383: While the first of two name servers is down, every batch of pushes waits 5 s for it

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** push.md: "within 5 s of being saved". The first server in resolv.conf stops answering; the second answers, with a time to live of an hour. The webhook
takes 0.6 s. A critical incident behind four changes of settings took 18 s. 3 of 3 runs; the control took 3.1 s. It is a regression: before the fix of H704 it took 2.6 s (1 run).

**Cause.** Only read. `Courier::deliver` waits for a new look-up for each batch, and `kLongestBatch` ends a batch after a second. So it sends for one second in six.

**What we did.** An answer serves for 10 s, and is renewed in the background. The first batch after a quiet time still waits for one look-up, which H704 needs.

**Test.** `NamesTest.TheLastAnswerServesUntilThereIsANewOne` covers the reuse. No test times it. The script that first showed it passes.
