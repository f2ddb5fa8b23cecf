# N1560: after an outage that ends with a slow leader, a period of two durations lacks its verdicts

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. No release has it.

**How it showed.** A group had no leader for 20 s, and the next one's wall clock was 10 minutes behind. `since=26s&until=19s` gave verdicts 0 to 2, lacked number 18, and said that it was current.

**Cause.** The ledger's clock stands still without a leader, so `until` takes an outage's length from the step in the calendar. It took a step back for no outage at all.

**Fix.** An outage has a length only if the new leader's monotonic clock and its wall clock agree on it. A follower times the last leader's stamps as it applies them. Any other change of leader is a break, and a period that ends before one reaches up to it.

**What failed.** The first fix took only a step back for a break. An outage of 20 s with a step back of 10 s then read as one of 10 s, and a reviewer (a model) showed that this was no limit. To take every change of leader for a break would make `until` useless, since leaders move to stay even.

**Test.** `tests/bugs/operator/until_duration_hides_verdicts.py` and `Calendar.N1560_*`.

**Cost.** After all of a group's replicas were down, such a period holds more than was asked for, unless the same machine leads again.
