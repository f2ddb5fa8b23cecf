# F23: A second `init --bundles` before the first start gave bundles that never formed a cluster

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** `init` exited 0, and the ledger nodes waited for ever.

**Cause.** The first `init` moved the founders' stores into its bundles, so later ones had nothing to found a group with.

**Fix.** The seed stays in the set-up folder, and every bundle gets it, until `status` there has shown a leader for each group.

`init` cannot tell a cluster that never ran from one that it cannot reach, so a seed may still reach a machine that lost its disk.
That is an old disk to Raft. But a majority of them would outvote the rule against empty disks, so a leader that they elect
declares a restore, and the possible loss is recorded. Our first try counted such disks as empty. That broke an older test, which
rightly wants the one survivor to lead.

A second `init` cannot mend a typing error in a founder's address, since some machines may already hold stores from the first seed. It
refuses to make such bundles, and says what to remove.

**Test.** `SetupTest.ABundleHoldsOneMachineAndGetsItsSeedUntilTheClusterHasRun` and
`Schedule.AMajorityThatIsSeededAgainDeclaresARestore`. The tester's script passes.

**Cost.** `status` removes the seeds from the data folder that it was given. If it never ran there, and every ledger disk is
replaced from new bundles, the nodes found the cluster again where they used to wait. A gateway then records the loss, and a
backup can still be restored.
