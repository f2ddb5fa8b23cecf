# H708: An acknowledged incident that still grows is pushed again each time a gateway stops or starts.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "It comes again when its severity rises, and every five minutes while it grows, unless it is acknowledged."
- **What happens:** one gateway's restart sends an acknowledged, growing incident twice more, 22 and 27 s after the first time.
- **Cause:** `Subscription::is_due` goes by `told_`, which a new owner lacks.
- **Runs:** 3 of 3. Control passed. **Proposed fix:** save `told_` with the progress, or skip an acknowledged incident that began before the cursor.

**What we did.** The saved progress names the latest 256 incidents that were sent, with their severities and times, and a new owner takes that up.

**Test.** `Subscriptions.H708_*`. The script that first showed it passes.
