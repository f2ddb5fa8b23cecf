# H106: For 33 s after a new permission, a link's duplicate is told as a bypass of the firewall, whose witness saw that packet enter and leave.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** From 10 s after a permission for another function, the link below the firewall duplicates ten packets. All ten are `reroute at f1`. The truth is under `or`, so by promises.md's own
check it would pass, but the stated kind and place are false. The sweep shows the same in a kernel chain's first 33 s.

**Cause.** `Counter::trace` took any recalled name for a blocked packet's, and while a function has forgotten, it recalls all that it passes.

**Fix.** Only a packet that the function still owes makes an extra one below a `reroute`.

**Test.** `Excuses.H106_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
