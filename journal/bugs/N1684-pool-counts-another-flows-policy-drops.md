# N1684: A pool's block may count more policy sends than it has packets.

Status: not a bug

Class: WRONG

**Found by.** A developer (a model), with `bench overload`, as one `policy_count` just after a skipped backlog.

**Cause.** Read from the code. The pool is dealt the packets of any flow whose block was opened in the lost log. Its verdict is then `unverifiable` and keeps no findings, but it kept the policy drops.
A reviewer (a model) found that the first fix left `policy_sends`. It also left `policy_changes` (2,004 in a block of 2 packets) and `trailers`.

**Fix.** A block that was dealt more packets than its tagger counted tells none of these counts. A sound pool still counts the sends that are of no flow, so those may exceed its packets.

**Test.** `SkippedLog.N1684_*` and `Trailers.N1684_*`.

**Reopened.** This entry was "after a lost log, a pool's block counted another flow's policy drops", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A pool's block may count more policy sends than it has packets.

Nothing more was tried.

**Test of what is open.** `Excuses.Open_N1684_*`.

**Why it is no bug,** by two developers (models).

1. `packets` counts what the tagger sent. `policy_sends` counts what a function made, which never passed the tagger. The two sets share no packet.
2. Neither the requirements nor the manual bound one by the other. A function with `may_send` may answer one packet with nine, as in the test. Nine is then the true count, and the test checks that nine are told.
3. No reader relies on a bound. The ledger, the command line and the page only store, add up and print the count.
4. The bound that does hold is on the whole chain: no more sends are told than were made. The lab's checker has it as `policy_count`, and also objects to too few if every block is known. A cap would break that.

What was wrong was a count of another flow's packets, and that is mended.

**Review,** by a second model. It is no bug. Neither the requirements nor any mention of `policy_sends` in the manual gives such a bound, and nine is the true count.
