# N2361: A store that is renamed back after a wrong bundle, as the manual says, is set aside again under the name of the other cluster.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** install.md: "Rename them back if that was a mistake." The five ledger nodes got their right bundles and their files back. Each renamed its own store to `store.of-OTHER` and started empty, and the cluster stayed down.
The only copies then bear a name which says that they belong to the other cluster. It showed in 2 of 2 runs. The control, which also removes `state/NODE/owner`, passed once. It is new with b1305d8c.

**Cause.** Only read. `claim_state` goes by `state/NODE/owner`, which the wrong start overwrote, and never looks at the name in the store.

**Since then.** The manual also says to remove `state/NODE/owner`. The node still does not go by the name in the store.

**What closed it.** Before it renames a store, a node reads the name in it, and leaves its own alone.

**Test.** `RestoreTest.N2361_*`. We saw it fail without the fix. The tester's script passes.
