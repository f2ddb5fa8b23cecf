# N1680: the checker did not know that a held copy can pass for a later one

Status: fixed

Class: TEST

**Found by.** A developer (a model), in [starved runs](../starved-runs.md).

**Cause.** A function holds one copy past its limit, loses the next, and then lets the first go. The logs are those of the first lost and the second passed. The checker called the second's block a `false_clean`, or a finding in it `false_tampered`.

**Fix.** It allows both, but only where that function let a copy of that connection go late, and after the second was sent.

**Test.** `CheckerTest.N1680_*`, which plant eight near misses.
