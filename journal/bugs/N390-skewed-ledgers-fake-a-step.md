# N390: if the ledger machines' clocks differ, a change of leader makes exports say that the tagger's clock stepped

Status: fixed

**Found by.** A tester (a model), by reading. A developer (a model) showed it on the real programs.

**How it showed.** The ledgers' clocks were 20 s apart, and a leader was stopped. In 3 of 3 runs, exports that ended in a span of 30 to 70 s said `clock_stepped`, though
no clock had stepped. No verdict is lost or wrong, and a wider period gives a whole export.

**Cause.** [N184](N184-clock-step-hides-blocks-from-export.md)'s fix compares the tagger's clock with the leader's. The saved skew is against the last leader's clock, so a
difference of 5 s between two leaders looks like a step.

**Fix.** A verifier's steady clock spans the election. So it tells the new leader how far that one's wall clock is from the last one's, and the leader takes that off each skew
that it has inherited. A real step during the election is still told. Ignoring a new leader's first comparison would have hidden it.

If the chain's verifier changes along with the leader, or a leader lasts less than a tick, the difference still looked like a step, until [N596](N596-skewed-ledgers-and-new-verifier-fake-a-step.md).

**Test.** `tests/bugs/operator/skewed_ledgers_fake_a_step.py` and `ClockSteps.AStepDuringAnElectionIsToldFromTheNewLeadersOwnError`.

**Cost.** One more field in a freshness report, and one in its reply.
