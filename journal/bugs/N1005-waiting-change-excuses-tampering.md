# N1005: a waiting change keeps an old path open without limit

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was removed, and within 6 s another was inserted whose witness was down. 19 s later, 5 injections and 5 reroutes on changed hops read `late_or_injected`.

**Cause.** A chain has one step under way at a time, and waiting settings come before the closing of the old path (`awaits_departed`).

**Fix.** A developer (a model) gave the old path's steps a confirmation of their own, which leaves the waiting settings alone (`Controller::may_old_path_step`). A tap that cannot save has the same effect for another cause: [N1016](N1016-read-only-disk-excuses-injections.md). So has a waiting change that brings the leaving witness back: [N1112](N1112-returning-function-keeps-old-path-open.md).

**Test.** `tests/bugs/verdicts/waiting_change_excuses_tampering.py`, and `Rollout.OldPathTakesItsStepsWhileAnotherChangeWaits`.

**Cost.** A new field in a command. Each further change starts the 6 s again.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
