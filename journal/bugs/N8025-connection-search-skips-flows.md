# N8025: Paging through a connection skips verdicts if it has over four flows at once.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A connection that was spread over six taggers gave 24 of its 32 verdicts.

**Cause.** A later page looked at the last four flows that began before it, of any log.

**Fix.** It looks at the last four of each log, among the last 256.

**Test.** `ManyTaps.N8025_*`. `tests/bugs/core/connection_search_skips_fifth_flow.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
