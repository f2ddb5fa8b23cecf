# N2683: A quick webhook that takes one request a connection gets incidents out of order.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** push.md: incidents arrive "in the order of `GET /v1/incidents`", unless the receiver is too slow. Four waited, and the webhook answered each at once, with `Connection: close`. The fourth, which was critical, came second.
It showed in 6 of 6 runs. With the connection kept it passed (1 run). It passed on d532ee2e too (1 run), so the fix of N2631 caused it.

**Cause.** Only read. `Subscription::take` looks ahead after any batch that ends early with no error. A closed connection ends one too.

**What closed it.** Nothing goes ahead until a receiver has been taking a backlog for 2 s.

**Test.** `Subscriptions.N2683_*`. We did not run it without the fix. The tester's script passes.
