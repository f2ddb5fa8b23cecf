# H103: A busy firewall that may drop only some packets reads as silent when it drops them, so the blocks are of unknown contents and show no policy drops.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** `allow = ["drop udp port 2323"]`, 10 blocked and 200 passed a second: about 20 of 30 blocks are of unknown contents, and 0 of 100 policy drops are counted. A like run raised `coverage_lost`, and no `blackout`.

**Cause.** A selector or the way back gives a function several hops, and each went by its own last exit.

**Fix.** The legs of an instance share their last exit, and the sieve keeps it for each.

**Test.** `Excuses.H103_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
