# H211: On a link with a mirror each deed is counted twice, and a bypass is also told as an injection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** 10 modifications and 10 bypasses count as 40 packets, 10 of them as `inject fw>ids`. Drops ahead of the mirror are told at both places too.

**Cause.** A mirror is a hop of its own, and its halves were never tied to its link's.

**Fix.** Where both have the same half, the link's counts and the mirror's is a sequel. If the mirror's was told first, it is the other way round.

**Test.** `Excuses.H211_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
