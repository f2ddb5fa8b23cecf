# N1684: A pool's block may count more policy sends than it has packets.

Status: open

Class: WRONG

**Found by.** A developer (a model), with `bench overload`, as one `policy_count` just after a skipped backlog.

**Cause.** Read from the code. The pool is dealt the packets of any flow whose block was opened in the lost log. Its verdict is then `unverifiable` and keeps no findings, but it kept the policy drops.
A reviewer (a model) found that the first fix left `policy_sends`. It also left `policy_changes` (2,004 in a block of 2 packets) and `trailers`.

**Fix.** A block that was dealt more packets than its tagger counted tells none of these counts. A sound pool still counts the sends that are of no flow, so those may exceed its packets.

**Test.** `SkippedLog.N1684_*`. None has trailers.

**Reopened.** This entry was "after a lost log, a pool's block counted another flow's policy drops", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A pool's block may count more policy sends than it has packets.

Nothing more was tried.

**Test of what is open.** `Excuses.Open_N1684_*`.

**Why it may be no bug,** by a second developer (a model). `packets` counts what the tagger sent, and `policy_sends` what a function made in that time. Neither is part of the other, no document bounds one by the other, and the test's nine sends are the true number. No other model has checked this.
