# N1071: a restarted tap waits for a name that it no longer uses

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** While an exit was down, its egress changed from one name to another, and the former went unanswered. With the cluster healthy, the exit forwarded 10 s after its restart. Promise 8 allows 1 s.

**Cause.** The fix of [N1002](N1002-restart-looks-up-names-late.md) looked up each name in the cache at once. Look-ups share one thread, so the current name queued behind the stale one.

**Fix.** A developer (a model) undid that fix. A tap that hears from the cluster in time looks up only current names.

**Test.** `tests/bugs/operator/restart_waits_for_former_name.py`.

**Cost.** N1002 is open again.
