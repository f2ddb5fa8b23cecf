# H707: A gateway that returns from a pause pushes again what the other gateway delivered meanwhile, acknowledged incidents too.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: a takeover "may repeat what was sent in the last few seconds".
- **What happens:** after a pause of 27 s it resends what the other gateway delivered 26 s before, though that was acknowledged and had not grown.
- **Cause:** `Pusher::take_share` (push/pusher.cc) keeps its old `Subscription` and cursor, and never takes up the saved progress.
- **Runs:** 2 of 2. Control passed. **Proposed fix:** drop all subscriptions after being out of touch, and begin from the saved cursor.

**What we did.** [A destination is now a lease](../push-leases.md). One that has lapsed sends nothing, and the gateway begins again from the saved progress.

**Test.** `Pushers.H707_*`. The script that first showed it passes.
