# N1005: a waiting change keeps an old path open without limit

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was removed, and within 6 s another was inserted whose witness was down. 19 s later, 5 injections and 5 reroutes on changed hops read `late_or_injected`.

**Cause.** A chain has one step under way at a time, and waiting settings come before the closing of the old path (`awaits_departed`).

**Fix.** None yet. The old path's steps need a confirmation of their own. Withdrawing the change ends the excuse.

**Test.** `tests/bugs/verdicts/waiting_change_excuses_tampering.py`.
