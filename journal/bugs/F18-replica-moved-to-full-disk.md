# F18: a replica was moved to a full disk, and stuck there

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** A dead node's replica went to a spare whose disk `status` listed as full, and the healthy spare was never tried.

**Cause.** The planner did not look at the disks, and changed a move only if its newcomer died.

**Fix.** A node that has reported a full disk in the last minute gets no replica, and is replaced as the newcomer of a move. The minute
keeps a small disk from being filled, freed and chosen again at once. `node drain` does not wait for such a spare.

**Test.** `Replicas.AReplicaIsNotLeftOnItsWayToAFullDisk`. The tester's script passes.

**Cost.** A node gets replicas a minute after room was made, and not at once.
