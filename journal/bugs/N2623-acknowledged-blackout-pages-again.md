# N2623: An acknowledged blackout is pushed again when it grows after five quiet minutes.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: it comes again "every five minutes while it grows, unless it is acknowledged". A blackout of bursts is pushed and acknowledged. After a pause of 340 s, its next burst was pushed, with `acknowledged` in the message.
2 of 2 runs in real time. The script shows it for tampering, by restarting the gateway with its clock five minutes on: 5 of 5 runs; its control passed.

**Cause.** Only read. `Subscription::take` forgets what it told five minutes ago, and `is_due` does not look at the acknowledgement. This is left of H708.

**What closed it.** A destination saves when it last had nothing left to send. An incident that was acknowledged before then has been sent, so it needs no entry of its own. Never sending an acknowledged one would have kept it from a log whose receiver was down. Gateways' wall clocks are compared, so an error in one may repeat or leave out an incident that somebody has already seen.

**Test.** `Subscriptions.N2623_N2630_*`. We saw it fail without the fix. The tester's script passes.
