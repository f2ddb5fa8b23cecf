# N3400: After a new path, a function that may drop only some packets can forge any other for 33 s and get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 8ab716aa, first in a random run beside 73ce32a2.

**How it showed.** By networks.md, a function with `drop` for some packets "is still caught if it touches DNS". A firewall with `drop udp dst port 9` blocked 1,500 such packets, and the chain then got a `select`. No node failed.
None of 20 packets to port 53 that it forged 6 to 16 s later got a finding (2 runs of 2). With 500 blocked all were told (1 run). It is a regression: 73ce32a2 (2 runs) and 518afbab (1 run) told all.
In the random runs, a second new path within 33 s of one with `drop tcp` did the same to UDP with nothing blocked, and altered packets read `drop`.

**Cause.** Our fix of N3104 merged what all legs of a function may hold, and gave that to every leg of the next path.

**Fix.** The legs that may drop hand theirs on with their selectors. While the function keeps those selectors, only its legs that may drop take them.

That left N3460, whose fix replaced it.

**Cost.** None is left.

**Test.** `Leftovers.N3400_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the cause of the deleted script's case, demands the exact findings, and is also run across a move.
