# N1681: the lab did not own up to short holds behind late copies

Status: fixed

Class: TEST

**Found by.** A developer (a model), in [starved runs](../starved-runs.md).

**Cause.** Three copies that a function lets go past their limit pass for later copies, and so for overtakers. What is inside is then due within 400 ms, while the lab noted only holds of over 1.5 s. This is inferred from the times of one run, which did not log short holds.

**Fix.** A function's hold is a slip from 350 ms on, if it let such a copy go meanwhile.

**Test.** `Station.N1681_OwnsUpToAShortHoldOnlyBehindCopiesThatItHeldLong`.
