# N2821: Once 100 incidents wait, a syslog receiver that reads under 10 a second gets those again and again, and never a later one.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** push.md: "Each incident arrives at least once", and a message "counts as delivered once the receiver has read it and closed the connection". It gives syslog no time limit.
There is no fault. A receiver reads 8 messages a second, and closes in order. `chain apply` adds 120 chains, and then one packet is altered.
After 60 s the first 100 incidents had come up to 6 times each. The other 21 had not come, the critical one among them (2 of 2 runs). They stay in the ledger, and `push list` says "failing: it did not answer in time".
In the control it reads 12 a second, and all 121 came once.

**Cause.** Only read. `Errand::log_all` sends a whole page of up to 100, and gives it one `kStepLimit` of 10 s. After that none counts as delivered, and the next try is as large.

**The earlier test.** `tests/bugs/clients/slow_syslog_gets_one_batch_for_ever.py`.

**Fix.** A batch that takes over 2 s makes the next one as small as would have taken 1 s. Quick ones double it again. A longer time limit would only have moved the edge.

**Test.** `Subscriptions.N2820_N2821_*`, which we saw fail without the fix. The tester's script passed, and is gone.
