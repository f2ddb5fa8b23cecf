# H1110: A gateway that takes over a slow receiver's backlog sends it all again, and not only the last few seconds.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** push.md: it "may repeat what was sent in the last few seconds."
- **What happens.** With a receiver that takes 2 s, 21 or 22 of 22 incidents came again, the oldest from 43 s before.
- **Cause.** `Subscription::take` moves the cursor only after a whole page of 100.
- **Runs.** 3 of 3. **Proposed fix.** Save progress within a page.

**What we did.** A webhook's batch ends after a second, and the saved progress names what was sent of an unfinished page.

**Test.** `Subscriptions.H1110_*`. It used to expect the repeat, and is now stricter. The script that first showed it passes.
