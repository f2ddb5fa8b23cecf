# N431: a verifier whose clock stands still for under 10 ms accuses an honest link

Status: fixed

**Found by.** A tester (a model). It is older than the fix of [N376](N376-short-suspend-accuses.md).

**How it showed.** The verifiers' clock lost 9 ms between the polls of two taps, about once a second. Over 1,000 untouched packets read `drop`, `modify` or `inject`.

**Cause.** At a small jump `TapClock` took the new offset and kept its small error. One tap's run was placed by the old offset and the next tap's by the new,
so packets seemed to arrive before they were sent.

**Fix.** A small jump adds 20 ms to the error, which fades in 20 s. To count every jump as a great one would have made a chain blind while a clock is slewed quickly.

**Test.** `Sleeps.AVeryShortOneStaysInTheErrorForAWhile` and `tests/bugs/verdicts/verifier_blink_accuses.py`.

**Cost.** After a small jump, verdicts may come some tens of milliseconds later for up to 20 s.
