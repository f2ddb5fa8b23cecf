# N2960: `GroupLeaderless` does not fire when all of a group's replicas are down.

Status: fixed
Class: OTHER

**Found by.** A tester (a model) listed it as a lead, and a developer (a model) confirmed it by reading.

**Cause.** The rule asked for a gauge of 0, and nodes that are down give none. So the worst outage raised only warnings.

**Fix.** It fires for any group that has reported within a day, and has no leader now.

**Test.** A case in `tests/alerts_test.yml`, which we saw fail without the fix.
