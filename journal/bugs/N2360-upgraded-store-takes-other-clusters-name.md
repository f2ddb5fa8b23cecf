# N2360: A ledger machine that was upgraded in place gives its store to any cluster whose bundle it gets.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** install.md says that a node which is given the bundle of another cluster renames its store. This node had run on the new release, and kept the store in use.
`restore db1-store --force`, with no other source, then said "db1-store is of another cluster than those named before it". So a wrong bundle ruins that copy.
It showed in 3 of 3 runs: after 27175e74, after 207f277, and with `owner` left out of the bundles. The control passed once. Before the fixes the store still restored (one run), so the refusal is a regression.

**Cause.** Only read. `owner` comes only with a bundle, and an upgrade brings none. So the note and the store of the node name no cluster, although group 0 in that store does.
`claim_state` adopts them, and `Starter::claim` writes the wrong name into the store. H603, H604 and H609 therefore stand for each machine that has had no bundle since its upgrade, and not only for those that never ran this release.

**Mended in part.** Only a new store is now given a name, so this one restores again (`RestoreTest.AnAdoptedStoreIsGivenNoClustersName`). The tester's script checked only that, and passed. The node still uses the other cluster's store, and that has no test yet.

**What closed it.** Each node learns its cluster's name with its first answer, and keeps it in its cache. That counts for more than the note. See [whose state](../whose-state.md#state-that-names-no-cluster).

**Test.** `RestoreTest.N2360_*`. We saw it fail without the fix.
