# N1241: in the simulator, a deed now and then gets no finding, though the audit sees no excuse for it

Status: open
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 9 of 4,000 seeds, and then in 36 of 16,000. The verifier before the switch had 1 in 3,000. No harmed packet's block was vouched for.

**Cause.** Not traced. In the five seeds that were looked at, taps were losing packets at about that time, so the core may spend a lapse's count where the audit does not allow it.
It may then be the audit's mistake. Four of the nine deeds are among copies.

**Fix.** None yet.

**Test.** `Simulations.Open_N1241_TellEveryDeedThatNothingExcuses`.
