# N2630: If over 256 incidents are growing, a gateway's restart pushes the rest again, though they are acknowledged.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: an incident comes again "unless it is acknowledged", and a takeover "may repeat what was sent in the last few seconds". Tampering on 320 chains is pushed and acknowledged.
The gateway restarts 12 s later, and 64 come again. 5 of 5 runs. With 220 chains none did.

**Cause.** Only read. The saved progress names only `kMostToldSaved` incidents, and `Subscription::is_due` does not look at the acknowledgement. This is left of H708.

**What closed it.** A destination saves when it last had nothing left to send. An incident that was acknowledged before then has been sent, so it needs no entry of its own. Never sending an acknowledged one would have kept it from a log whose receiver was down. Gateways' wall clocks are compared, so an error in one may repeat or leave out an incident that somebody has already seen.

**Test.** `Subscriptions.N2623_N2630_*`. We saw it fail without the fix. The tester's script passes.
