# N914: an exit with an old disk sends one tenant's packets to another

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was removed and its VNI given to another tenant. The exit restarted with a disk from before, with the cluster in touch, and sent 98 of the new tenant's packets to the former one's egress.

**Cause.** A tap forwarded by its cache before it had asked the cluster.

**Fix.** A tap whose cache has an inline chain sets no chain until it has the cluster's whole answer, or for 0.6 s, less 0.1 ms for each such chain. That is long enough to get past a senior that is down, and leaves 0.4 s of promise 8's second. A first draft held back only the inline chains. They would then have queued behind the kernel's points, which is N243. With no answer in that time the fault remains, as [N915](N915-old-disk-cut-off-crosses-tenants.md).

**Test.** `tests/bugs/verdicts/old_disk_exit_crosses_tenants.py`. `restart_with_cluster_away.py` beside it guards promise 8, and passes without the fix too.

**Cost.** A restarted inline tap forwarded after 0.11 s with the cluster in touch, and after 0.65 s without. Its points in the kernel, if it has any, wait as long.
