# G34: behind a function that took 1 s, 60% of verdicts were late

Status: fixed
Class: LATE

**Cause.** A witness held its log back until it knew which packets were blocked.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A packet is decided as soon as its exit is read, and the witness holds nothing back for over 100 ms.

**Test.** `ToldInTime.G34_*`. On the real programs none of 38 verdicts was late, and the slowest took 0.57 s.
