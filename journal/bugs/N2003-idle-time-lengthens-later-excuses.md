# N2003: After an idle chain moves, every later gap excuses a 500th of its idle time more, which after an idle day would be three minutes.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** Promise 4: a tap's trouble excuses only "its own time". Two chains share their taps, and one has been idle. Their verifier is drained, both get traffic, and a witness restarts while the link above it drops everything.
After 60 s of idleness, that chain's drops went untold for 0.12 s longer than the other's (2 runs of 2). After 600 s it was 1.15 s, and after 1,000 s 1.98 s (1 run each, with `IDLE`). With neither idle the difference was 0.00 s (1 run). The figure for a day is worked out, and was not run.

**Cause.** `Gaps::give` widened every gap by the error with which a saved core was placed, for as long as that owner lived. On an idle chain the error grows with the core's age.

**Fix.** Only the part of a gap within 6 s of the saved core is widened, since that holds nothing later.

**Test.** `Excuses.N2003_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
