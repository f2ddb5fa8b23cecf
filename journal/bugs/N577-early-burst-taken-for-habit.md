# N577: a change to 0.3% of the packets is taken for a habit if they come early

Status: fixed

**Found by.** A tester (a model), on the real programs. K10's fix had left it.

**How it showed.** A TTL lowered from 64 to 2 in 200 of 60,000 packets was clean at the start, and unknown in the middle.

**Cause.** A habit was judged by the counts so far, and 1,024 packets more.

**Fix.** If the two ends of any link differ in their packets or those parts, `verify` reconciles the captures once beforehand, only to count. Counts
of values in each file would be cheaper, but cannot show which packet had which.

**Test.** `tests/bugs/captures/early_burst_taken_for_habit.py`.

**Cost.** Such captures are read and reconciled once more before the first verdict.
