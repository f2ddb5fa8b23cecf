# N782: `--since 5m --until 5s` leaves out what came before a step back

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tagger that was an hour fast was put right. `--since 5m` found the tampering of 30 s ago. With `--until 5s` too, nothing matched and the answer said
"current", against B18 and R6.

**Cause.** `Machine::skew_for` widens the end only for steps after that end.

**Fix.** None was built. The end should be the most that the clock showed anywhere in the period. Joining old steps drops steps back, and would have to keep that too.
But a period is one span of dates. With its end an hour ahead, it would take in all that is saved in that hour, and `--until 10m` alone would show the newest verdicts.
To avoid that, the later end must hold only for verdicts that were saved before the step.

**Test.** `Claims.Open_N782_APeriodHoldsWhatCameBeforeAStepBack`.

**Cost.** None yet.
