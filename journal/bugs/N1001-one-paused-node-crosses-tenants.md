# N1001: an exit with an old disk crosses tenants while one node is paused

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** As [N914](N914-old-disk-crosses-tenants.md), with the cluster serving. About 250 packets went to the VNI's former tenant if the verifier of the exit's server was paused, and about 80 if the exit picked the one paused ledger node of five.

**Cause.** A starting tap asked one node at a time, and waited for each at least as long as its whole 0.6 s.

**Fix.** A tap that holds cached chains back and has no answer after 0.2 s asks up to three replicas as well, 70 ms apart, and stays with the first that answers. It returns to its senior as usual. A replica that gets the same tap's start twice now answers both calls. The developer (a model) rejected asking only when the senior is silent: a senior that has itself just started may be waiting for the paused replica.

If group 0 cannot answer in time, as while it elects a leader, [N915](N915-old-disk-cut-off-crosses-tenants.md) remains. A tap with thousands of inline chains waited too little, which is [N1073](N1073-old-disk-with-many-chains-crosses-tenants.md).

**Test.** `tests/bugs/verdicts/old_disk_behind_paused_verifier_crosses_tenants.py` and `tests/bugs/operator/old_disk_and_one_paused_ledger_cross_tenants.py`.

**Cost.** Up to three more short connections for each inline tap that starts while the cluster is slow. A restart of a whole large fleet was not measured.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
