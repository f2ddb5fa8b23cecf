# N1002: a restarted tap with a named next hop misses its second

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the cluster away and a name server that took 0.5 s, an exit forwarded again after 1.14 s. Promise 8 allows 1 s.

**Cause.** The fix of [N914](N914-old-disk-crosses-tenants.md) holds the cached chains back for 0.6 s, and their names were looked up only when they were set.

**What was tried.** A developer (a model) made the look-ups run during the wait. A stale name in the cache then held the current one up for 10 s, [N1071](N1071-restart-waits-for-former-name.md). That was worse, so the fix was undone. A sound one needs look-ups that run side by side, and that end when no chain uses the name.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/operator/restart_looks_up_names_late.py`.
