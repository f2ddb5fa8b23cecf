# N1073: an exit with an old disk and 6,000 chains crosses tenants

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** As [N914](N914-old-disk-crosses-tenants.md), with 6,000 inline chains on the exit and the cluster healthy. At least 253 packets went to the VNI's former tenant.

**Cause.** Each inline chain took 0.1 ms off the 0.6 s that a restarted tap waits for the cluster, so at 6,000 nothing was left.

**Fix.** A developer (a model) made the wait last at least 0.4 s from when the cache has been read. That reaches the last of the requests that [N1001](N1001-one-paused-node-crosses-tenants.md) added. With no answer in that time, [N915](N915-old-disk-cut-off-crosses-tenants.md) remains.

**Test.** `tests/bugs/operator/old_disk_with_many_chains_crosses_tenants.py`.

**Cost.** With the cluster away, a tap with over 2,000 inline chains forwards up to 0.4 s later. On a busy machine its last chain took up to 0.74 s with 6,000 chains, and 0.97 s with 10,000. With more on one tap, the last ones can miss the second of promise 8.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
