# H1101: If the set-up folder's token is stale, restore takes a healthy cluster for a dead one, replaces the folder's authority and exits 0.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** backup.md: `restore` "refuses, and changes nothing, if The cluster still works".
- **What happens.** With a stale token in the folder, it exits 0 and replaces the folder's authority and tokens. So it did, once each, with the only gateway down, and with a gateway that has its own `api_certificate`. The running cluster is not touched until the bundles are copied.
- **Runs.** 3 of 3.

**Cause.** Any error from the gateways was taken for a dead cluster, and so was one group without a leader.

**Fix.** A cluster that gives its status counts as working, unless it has gone back in time. Otherwise `restore` tries the ledger nodes' ports, and goes on only if too few may be running to make a majority. See [whose state](../whose-state.md).

**Cost.** It needs `--force` if most ledger machines are silent, and waits 4 s to learn that.

**Test.** `RestoreTest.H1101_*` and `tests/bugs/operator/restore_overrides_live_cluster.py`. The tester's script passes, with and without `--control`.
