# N2003: After an idle chain moves, every later gap excuses a 500th of its idle time more, which after an idle day would be three minutes.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** Promise 4: a tap's trouble excuses only "its own time". Two chains share their taps, and one has been idle. Their verifier is drained, both get traffic, and a witness restarts while the link above it drops everything.
After 60 s of idleness, that chain's drops went untold for 0.12 s longer than the other's (2 runs of 2). After 600 s it was 1.15 s, and after 1,000 s 1.98 s (1 run each, with `IDLE`). With neither idle the difference was 0.00 s (1 run). The figure for a day is worked out, and was not run.

**Cause.** Only read. An idle chain takes no step, so `OwnedChain::renew_note` saves a core whose present is still that of its last packet. `Recovery::resume` then makes `seam_error_` two thousandths of that age: one for the drift, and one
through `life.error`. `Gaps::give` adds `seam.error` to both ends of every gap for as long as that `Recovery` lives, even gaps that have nothing to do with the seam.
By the code, an idle standby's old log can give a busy chain the same error through `life.error`, and `Recovery::through` would then hold its verdicts back for as long.

**Test.** `tests/finds/history/idle_time_lengthens_later_excuses.py`, which is expected to fail.
