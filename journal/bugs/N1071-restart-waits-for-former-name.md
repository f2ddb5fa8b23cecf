# N1071: a restarted tap waits for a name that it no longer uses

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** While an exit was down, its egress changed from one name to another, and the former went unanswered. With the cluster healthy, the exit forwarded 10 s after its restart. Promise 8 allows 1 s.

**Cause.** The fix of [N1002](N1002-restart-looks-up-names-late.md) looked up each name in the cache at once. Look-ups share one thread, so the current name queued behind the stale one.

**Fix.** A developer (a model) undid that fix. A tap that hears from the cluster in time looks up only current names.

**Test.** `tests/bugs/operator/restart_waits_for_former_name.py`. It failed on a busy machine, where the process itself is slow to start: 13 of 20 runs took over 1 s with ten copies on one core.
It now runs at a higher priority, as do the other scripts that time a restart. Beside 15 busy loops on one core, ten runs took 0.10 to 0.13 s, and two without it 0.8 and 0.9 s.

**Cost.** N1002 is open again.

**Review of the tests,** by a second model. They are as strict. The scripts, their loads and the limit of 1 s are unchanged, and only other tests' CPU no longer counts against it.
