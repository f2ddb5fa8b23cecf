# N2306: On the last link of the way back, a mirror still has each deed counted twice.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "Each deed is counted once". A two-way chain begins with a mirror. Ten answers that are dropped on that link count as 20, in 3 of 3 runs. Ten forward packets count as 10 (1 run).
This is left of H211, and was the same before f04d657a (1 run).

**Cause.** The fix of H211 knew a mirror's link by its first sender, and the last hop has the senders of both directions.

**Fix.** A link is a mirror's if it has all the mirror's senders.

**Test.** `Excuses.N2302_N2306_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
