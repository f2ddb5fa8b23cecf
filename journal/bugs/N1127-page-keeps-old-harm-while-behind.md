# N1127: while answers are behind, the page keeps harm that has left its period

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the exit down, the overview said that a chain was harmed in the last 5 minutes, 6 minutes after the harm. The API gave no such incident for that period.

**Cause.** The fix of [N1036](N1036-open-page-forgets-tampering.md). `web/incident_set.js` drops incidents only on an answer that is not behind. By the code, a list that "Show older" has pinned drops none either. That was not run.

**Fix.** None was tried. The fix of N1036 stays, since a page that forgets a tampering is worse.

**Test.** `tests/bugs/clients/page_keeps_old_harm_while_behind.py`, with `REPRO_SECONDS=500`. It takes 6 minutes, so it is not in CI. `test_Open_N1127_…` in `tests/cli/page_claims_check.py` shows it there, with scripted answers.
