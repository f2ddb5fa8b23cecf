# N4781: While a chain is counted, one packet that a tap misses hides all drops beside it for over 6 s.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), by reading. It was a row of [N4150](N4150-count-misses-some-drops.md).

**Cause.** Any lapse cleared the bounds of every lane of its hops. So did an overflow of a tap's sockets for a chain that it watches in the kernel, which the full verifier ignores.

**Rule.** A lapse's count is an allowance, as it is in the core. A queue's losses are allowances too. They used to be forgotten after 30 s, and matched by overlap, which could leave a congested link's drop without its label.

**Test.** `CoarseLapses.N4781_*`. It was not run on the code before, and the kernel's case has no test. `CoarseHistories.*` check that no hop is accused of what a tap missed.
