# N2681: An incident that is acknowledged while its receiver is down is never pushed, if the gateways' clocks differ.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** push.md: "Each incident arrives at least once". A webhook answered 503, and tampering was acknowledged through a gateway whose clock was two minutes slow. The webhook came back, and got later incidents but not that one. `push list` said `ok`.
It showed in 5 of 5 runs. With a right clock it passed (1 run). On d532ee2e it passed once, and once no later push came within 40 s. The fix of N2630 caused it, and that entry foresees it.

**Cause.** Only read. `Subscription::is_due` compares the acknowledging gateway's wall clock with `all_told_at_`, which is on the pusher's.

**What closed it.** The incident's own first time must be 5 s before that moment too, so the tagger's clock has to agree. With no margin the script still failed, since a verdict follows its packets by a second or two. One that came late in a backlog, and was acknowledged by a slow clock before it was sent, is still left out.

**Test.** `Subscriptions.N2681_*`. We did not run it without the fix. The tester's script passes.
