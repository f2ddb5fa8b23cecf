# N1127: while answers are behind, the page keeps harm that has left its period

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the exit down, the overview said that a chain was harmed in the last 5 minutes, 6 minutes after the harm. The API gave no such incident for that period.

**Cause.** The fix of [N1036](N1036-open-page-forgets-tampering.md). `web/incident_set.js` drops incidents only on an answer that is not behind. By the code, a list that "Show older" has pinned drops none either. That was not run.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `test_an_incident_leaves_the_view_while_answers_are_behind` in `tests/cli/page_claims_check.py`.
