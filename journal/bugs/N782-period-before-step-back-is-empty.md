# N782: `--since 5m --until 5s` leaves out what came before a step back

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tagger that was an hour fast was put right. `--since 5m` found the tampering of 30 s ago. With `--until 5s` too, nothing matched and the answer said
"current", against B18 and R6.

**Cause.** `Machine::skew_for` widens the end only for steps after that end.

**Fix.** The end stays where it was, and what precedes a set-back in the list is exempt from it, if the clock was last seen before that end. A tick that finds the list dated ahead of the clock notes
a set-back, so no later verdict is needed. See [the design](../periods.md).

The first try compared the end with the tagger's date before the set-back. With several steps that date is on another clock than the end, and seeded histories lost blocks.

**Test.** `tests/bugs/clients/wrong_clocks_hide_period.py --put-right`, `Claims.APeriodHoldsWhatCameBeforeAStepBack` and `Periods.*`.

**Cost.** A period that ends shortly before a set-back, or in the outage that hid one, runs on to it.
