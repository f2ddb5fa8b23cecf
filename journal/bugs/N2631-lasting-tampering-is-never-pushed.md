# N2631: While a webhook has a backlog, tampering that goes on keeps losing its place, and is not pushed.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: "Each incident arrives at least once, within 5 s of being saved". There is no fault. A tenant has 1,300 quiet chains, each with its `too_few_carriers` incident, and a webhook of the default severity that takes 0.3 s.
A busy chain has a packet altered twice a second. After 13 minutes and 2,483 other messages the critical incident had not come, and `push list` said `ok` (1 run).
It had not come after 40 s in 5 of 5 runs. In the control only one packet is altered, and that came in 12 s.

**Cause.** Only read. Each growth moves an incident to the end of the feed, and `Subscription` sends in the feed's order, whatever the severity. So what grows most often is always last.
The reminders of 1,300 incidents take over five minutes, so the backlog never ends.

**What closed it.** While slighter incidents wait, a second cursor runs ahead and sends the critical ones. Reminders wait until the backlog is gone, so they cannot keep it going. A growing warning can still be last in a backlog, but that now ends.

**Test.** `Subscriptions.N2631_*`. We saw it fail without the fix. The tester's script passes.
