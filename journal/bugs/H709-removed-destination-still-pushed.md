# H709: A destination that was removed and disallowed goes on getting the rest of its backlog.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "The list replaces the last one, and holds for existing destinations too."
- **What happens:** `push remove` and an empty `push allow` both succeed. A slow receiver gets 10 or 11 more incidents, until the script ends 25 s later. A batch may be 100 requests of 10 s each.
- **Cause:** nothing cancels an `Errand` (push/courier.cc) when its `Subscription` ends.
- **Runs:** 3 of 3. Control passed. **Proposed fix:** cancel it.

**What we did.** A subscription owns its delivery, and calls it off when it ends or the operator's list changes. That closes the socket.

**Test.** `Subscriptions.H709_*`, `Couriers.H709_*`. The script that first showed it passes.
