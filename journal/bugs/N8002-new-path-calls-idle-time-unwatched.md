# N8002: At a new path, the record of an idle tagger beside a busy one reaches back over all its idle time

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on 144d76e4, with no fault. After 5 s of traffic and 15 s of quiet, a new `select` made the hour's coverage 0.26, for 0.95 (the tester's runs).

**Cause.** The record of an ended log begins at its tagger's mark. `OwnedChain::note_idle` moves the marks through idle time, but only while the whole chain is idle, and news of a change woke the chain first.

**Mended.** The marks of an idle chain are moved before it is woken, whether the verifier or a tap hears first. The script's record now spans 0.3 s.

**Left.** A tagger that is idle beside a busy one is never noted. Each tagger's mark should move whenever it has no open block and its log is complete.

**Test.** `AnIdleChain.N8002_*` and `tests/bugs/history/new_path_calls_idle_time_unwatched.py` for the first, and `InAnOutage.Open_N8002_*` for what is left.
