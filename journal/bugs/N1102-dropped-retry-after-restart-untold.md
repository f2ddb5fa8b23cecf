# N1102: on a quiet chain, a retry that is dropped after a tap's restart gets no finding

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** At 3 packets/s, a query was lost at a dead witness. A quick link dropped its identical retry 1.2 s after the restart. The block read `identical_copies`, of unknown contents, with no `drop`. At 200 packets/s the drop is told.

**Cause.** The fix of [N1020](N1020-dropped-retry-after-restart-clean.md) keeps the first try's group of copies open for up to 3 s. The retry joins it and shares its excuse. Before that fix the drop was told.

**Fix.** The verifier decides by counts, so no group of copies shares an excuse ([recovering-runs.md](../recovering-runs.md)).

**Test.** `tests/bugs/verdicts/dropped_retries_after_restart_untold.py`.
