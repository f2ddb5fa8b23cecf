# H609: A ledger node served another cluster's store.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** 5: "A replica with an old or empty disk catches up before it votes or answers."
- **What happens:** `ledger-1` returns with the other cluster's store, and `status` is healthy. After a change of members it can lead. Reads then give 503, "the verdicts of chain 1 are another tenant's", and the chain is stuck.
- **Runs:** 3 of 3. Three earlier drafts ended as harness errors, since a group had no leader or `status` failed. At a cluster's founding, such a store left every node "recovering" (one run).

**Cause.** Neither a store nor a seed named its cluster.

**Fix.** Bundles name their cluster, and each node notes that beside its state. It renames what another cluster left before it reads anything. State that only an earlier release has opened names no cluster, and is adopted once. See [whose state](../whose-state.md). Stores and seeds carry the name too.

**The earlier test.** `RestoreTest.H603_H604_H609_*` and `tests/bugs/operator/used_machines_run_another_clusters_state.py`, and `RestoreTest.H609_*`. The tester's script passes, with and without `--control`.

**Left.** A part of it still stands, as [N2360](N2360-upgraded-store-takes-other-clusters-name.md).

**Mended in part.** It was found as: "A ledger node whose folder holds another cluster's store joins a young cluster as a healthy replica, and saved verdicts cannot be read once it leads." That case passes. The entry stays open for what its title says.

**What closed it.** The fix of N2360, and a rule for state that only an earlier release has opened: [just the nodes that such a release set up adopt it](../whose-state.md#state-that-names-no-cluster).

**Test.** `RestoreTest.H603_*` and `RestoreTest.N2360_*`. We saw the new ones fail without the fix.
