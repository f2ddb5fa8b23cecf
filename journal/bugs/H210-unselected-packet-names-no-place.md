# H210: A packet led into a function that must not get it is told as a reroute with no place: "sent around" nothing.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** UDP that is led into a TCP-only IPS, and discarded there, is `reroute` with `"where": ""`. The incident says "10 packets sent around  (several connections)". A second one says that they were injected.

**Cause.** `Layout::where` listed the functions between two hops, and here the second lies before the first. Also, the extra packet was told before the link that skips the function had proven it missing, so the `inject` counted and the `reroute` was its sequel.

**Fix.** Such a reroute names the function that was reached. An extra packet waits for the links that skip its own.

**Test.** `Layout.H210_*` and `Excuses.H210_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
