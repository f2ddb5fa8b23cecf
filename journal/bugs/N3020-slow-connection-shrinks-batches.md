# N3020: A quick receiver that takes about 2 s to connect to gets only one incident for each connection.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 415bac47.

**How it showed.** push.md: "Each incident arrives at least once, within 5 s of being saved". A receiver takes 2.5 s to accept a connection, and then up to 5,000 incidents a second. `chain apply` adds 300 chains.
After 45 s a syslog receiver had 106 of their incidents, and a webhook 114. A syslog receiver that took 1.5 s had 111. In the control it takes 0.3 s, and all came in 5 s.
518afbab does not have it: all came in 18 s to syslog, and in 10 s to a webhook.

**Cause.** Only read. It came with the fix of N2821. `Subscription::pace` counts the time to connect as the batch's own, so once that is over 2 s the batches shrink to one and never grow.
A slow name server, or a first address that drops packets (3 s), should do the same.

**Test.** `tests/bugs/clients/slow_connection_shrinks_batches.py`, also with `--webhook`, which is expected to fail.

**Fix.** The time to reach the receiver is left out of a batch's time. Our first try missed that syslog waits a round trip more for a refusal, and the script still failed. The script is now marked as fixed.
