# F20: after ledger nodes were added, a node with an empty disk could not find the cluster

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `ledger/cannot_find_cluster`, with all five nodes of `control` running.

**Cause.** A ledger node without a replica of group 0 sent callers away with no hint, though its own directory lists the members.

**Fix.** It names one at random. It does so only from a directory that this process has loaded, since two nodes with old caches
could otherwise pass a caller back and forth without pause.

**Test.** `Replicas.ANodeWithAnEmptyDiskFindsGroupZeroThroughItsFormerMembers`.

**Cost.** None.
