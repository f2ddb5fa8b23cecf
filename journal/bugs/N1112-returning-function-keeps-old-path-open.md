# N1112: a waiting change that brings a leaving witness back keeps the old path open

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N1005](N1005-waiting-change-excuses-tampering.md). It is older than that fix.

**How it showed.** While the exit was paused for 2 s, a function was removed, and then put back together with another whose witness was down. 19 s later, 5 injections and 5 reroutes got no finding, though all the path's taps and the leaving witness were healthy.
The command also listed four healthy taps among those that it waited for.

**Cause.** `Controller::may_old_path_step` refuses while a leaving witness is also in the waiting settings. Its leaving is then a part of their own step, which awaits the dead witness.

**What was tried.** None. The fix of N1005 does not reach this case, and no further code was tried.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --back`.
