# F60: a reset that overtook a passed segment read `modify`

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** An honest function passed one segment and reset the next. The first was told as let through after a reset.

**Cause.** Both segments had the same acknowledgement, so the reset fitted both, and was pinned on the first.

**Fix.** If a packet with an answer leaves, the answer moves to another that it fits and that was inside by then. The first version stopped there, and
13 of 400 seeded stories with `reject` still had a finding: an answer must also be able to displace a later one. A reset to the receiver is now
matched under the connection's translation too.

**Test.** The three tests of `Lookalikes` whose names begin with `AReset`, and `SeededPermissions`. The tester's script passes.

**Cost.** If a function resets a connection and lets all its packets through, the finding is about the last that the reset fits. A packet whose reset
fits others too is listed as blocked only once it is overtaken, or after 1.2 s.
