# N8002: At a new path, the record of an idle tagger beside a busy one reached back over all its idle time

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on 144d76e4, with no fault. After 5 s of traffic and 15 s of quiet, a new `select` made the hour's coverage 0.26, for 0.95 (the tester's runs).

**Cause.** The record of an ended log begins at its tagger's mark. `OwnedChain::note_idle` moves the marks through idle time, but only while the whole chain is idle, and news of a change woke the chain first.

**Fix.** The marks of an idle chain are moved before it is woken, whether the verifier or a tap hears first. The script's record now spans 0.3 s.
Beside a busy tagger, an idle one's mark follows the time up to which the chain is complete, unless it is silent or has left.

**Test.** `AnIdleChain.N8002_*` and `tests/bugs/history/new_path_calls_idle_time_unwatched.py` for the first, and `InAnOutage.N8002_*` for the second, which failed before.
