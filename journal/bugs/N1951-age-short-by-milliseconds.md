# N1951: a chain that was far behind gave an age that was a few milliseconds short

Status: open
Class: WRONG

**Found by.** An outside tester (a model), in [one starved run](../last-promise-check.md) of `tests/live_check --attach inline --seed 21`. On five cores it did not come back.

**How it showed.** Two of 21,000 answers gave `age_ms` as 49,589 and 25,894, when a block of one packet without a verdict had left the chain 49,592 and 25,900 ms before.
Both said `behind`, so promise 6 held, and that is the reason for the class. But a reader who took the age as exact would have thought those milliseconds complete.

**Cause.** Not traced. The check dates a packet's leaving after the exit has sent it on, so a starved inline exit may explain it.

**Test.** None.
