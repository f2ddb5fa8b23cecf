# N1002: a restarted tap with a named next hop misses its second

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the cluster away and a name server that took 0.5 s, an exit forwarded again after 1.14 s. Promise 8 allows 1 s.

**Cause.** The fix of [N914](N914-old-disk-crosses-tenants.md) holds the cached chains back for 0.6 s, and their names were looked up only when they were set.

**Fix.** A developer (a model) made the look-ups begin as soon as the tap has read or heard of a chain, so they run during the wait.

**Test.** `tests/bugs/operator/restart_looks_up_names_late.py`.

**Cost.** A tap may look up a name from its cache that the cluster then replaces, as it did before N914.
