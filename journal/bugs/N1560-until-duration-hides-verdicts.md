# N1560: after an outage that ends with a slow leader, a period of two durations lacks its verdicts

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs. No release has it.

**How it showed.** A group had no leader for 20 s, and the next one's wall clock was 10 minutes behind. `since=26s&until=19s` gave verdicts 0 to 2, lacked number 18, and said that it was current.

**Cause.** The ledger's clock stands still without a leader, so `until` takes an outage's length from the step in the calendar. It took a step back for no outage at all.

**Fix.** A step back may hide an outage of any length, so a period that ends before one reaches up to it.

**Test.** `tests/bugs/operator/until_duration_hides_verdicts.py` and `Calendar.N1560_AStepBackMayHideAnOutageOfAnyLength`.

**Cost.** Such a period holds more than was asked for, also where the step came with no outage.

**What is left.** An outage of 20 s with a step back of 10 s leaves the same log as an outage of 10 s. `until` is then 10 s early. The manual states that, as it did before. `since` alone is not affected.
A reviewer (a model) found that this is no limit: the period could reach up to the change of leader. `Calendar.Open_N1560_AStepForwardMayHideALongerOutage` shows it.
