# H603: Adding a gateway on a machine where another cluster once ran stopped the running cluster.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** install.md: "Copy the host's bundle over its data folder and restart `up` there ... It joins by itself."
- **What happens:** `gateway-1` joins a running cluster. Every read and change then fails with "the ledgers have gone back in time", at the first gateway too. Stopping the newcomer and restarting all else does not end it. Meanwhile every `/healthz` said `ok` (one run).
- **Runs:** 3 of 3. In 207f277 tenants still read, but the operator's token was then refused.
- **Fix for all three:** write the cluster's name into each `state/NODE`. Drop a cache or pulse of another cluster, and refuse its store.

**Cause.** A gateway's pulse was a bare number, and group 0 believes a gateway.

**Fix.** Bundles name their cluster, and each node notes that beside its state. It renames what another cluster left before it reads anything. State that only an earlier release has opened names no cluster, and is adopted once. See [whose state](../whose-state.md).

**The earlier test.** `RestoreTest.H603_H604_H609_*` and `tests/bugs/operator/used_machines_run_another_clusters_state.py`. The tester's script passes, with and without `--control`.

**Left.** A part of it still stands, as [N2360](N2360-upgraded-store-takes-other-clusters-name.md).

**Mended in part.** It was found as: "Adding a gateway on a machine where the default cluster was once tried makes a running cluster refuse every read and change, restarts included, and ask for a restore." That case passes. The entry stays open for what its title says.

**What closed it.** The fix of N2360, and a rule for state that only an earlier release has opened: [just the nodes that such a release set up adopt it](../whose-state.md#state-that-names-no-cluster).

**Test.** `RestoreTest.H603_*` and `RestoreTest.N2360_*`. We saw the new ones fail without the fix.
