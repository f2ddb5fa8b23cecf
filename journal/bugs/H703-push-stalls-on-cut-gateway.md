# H703: A gateway that is cut off from one ledger leader keeps its push destinations and sends nothing, while push list says ok and status says healthy.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "Each incident arrives at least once, within 5 s of being saved", and `push list` gives "the last delivery, and why one is failing".
- **What happens:** the pushing gateway cannot reach group 1's leader, but reaches group 0. After 60 s a critical incident has not been pushed, though the other gateway reads it. `push list` says `ok`, and `status` says `healthy`.
- **Cause:** `serve_gateways_up` (control/pushing.cc) counts any gateway with a heartbeat. `Subscription::poll_after` (push/subscription.cc) drops a failed read's error.
- **Runs:** 2 of 2. Control passed. **Proposed fix:** report the error, and hand the destination to the next gateway when reads fail or a group is silent.

**What we did.** [A destination is now a lease](../push-leases.md). A gateway that cannot read a tenant's incidents says so to group 0's leader, and the destination goes to one that can. If none can, `push list` gives the cause.

**Test.** `Pushers.H703_*`. The script that first showed it passes.
