# U20: A search by date misses verdicts if the tagger's and the leader's clocks were both wrong, unless that same leader's has been put right since.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A search by date misses verdicts if the tagger's and the leader's clocks were both wrong.

**How to see it.** no test

**The earlier test.** `tests/bugs/clients/two_wrong_clocks_hide_a_date.py`.

**Why it may be a limit.** Once the clocks have stepped, the cluster cannot tell "slow, then corrected" from "right, then wrong".

**It is no limit.** A second model agrees that the two look alike to the ledger. But one answer is right for both, since a period may hold more than was asked, and is already the union of two datings.

- The calendar has the step. `Calendar::times_of` puts all the dates that were skipped at its one moment. It could also place them by the offset after the step, which finds this verdict.
  A chain that has run for longer than the error needs the same for dates that were not skipped. The cost is a wider period for dates before such a step.
- Or the answer could say that its dates are in doubt, when a step lies between them and the present. Today it is empty and current.

In the script the gateway's and the verifier's clocks are right throughout, so there is more evidence too. A limit is left only where every clock is wrong alike, and has not stepped. This was read, and not built.

**Fix.** The calendar notes each step of one leader's clock. A time then has two dates: the one that it had, and the one that it would have had if the later steps put the clock right. A period holds both.

**Cost.** A period before a step also holds as much as the step's size, to one side.

**What is left.** A clock that was put right across a change of leader, or has not been yet. The first looks just like an outage, and to count each outage as a step would widen every earlier period by all of them, for ever.

**Test.** The same script, now marked as fixed. It was expected to fail before.

**Reopened** by a second model, from reading. The script is unchanged, and its case is mended. What is left is no limit. A new leader that saw the last one's stamps measures the outage on its steady clock, so `keep_time` knows how much of the jump is a step.
A jump backwards is never an outage. Where it cannot measure, it marks a break, and an answer could say that dates before that are in doubt. Only clocks that are all wrong alike are a limit. No test shows what is left.

**Test of what is left.** `ClockSteps.Open_U20_*`, which is expected to fail.

**What closed it.** The whole jump at a break counts as a possible step. A query also has its gateway's wall clock, and a difference of a second or more counts as a step that is yet to come. Nothing stored changes.
So a date is missed only if the tagger's and the leader's clocks were wrong, and the leader's and the gateway's still are. No reader can tell those from right ones. The cost is that a period before a full outage, or read through a gateway with a wrong clock, holds that much more.

**Test.** `ClockSteps.U20_*`. The first was expected to fail. The second needs the query's new field, so we did not see it fail.
