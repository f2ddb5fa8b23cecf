# H1114: In a restored cluster, a store that was refilled after a full disk cannot be started again, and a restore prefers any older backup to it.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** failures.md: corrupt disks' replicas "catch up before they count". backup.md: "Each group goes on from its newest copy".
- **What happens.** In a restored cluster a disk fills, and a table is deleted to make room. The node refills, and all is healthy. At its next restart it tries to change over again, and exits with "Directory not empty". A restore from its store and an older backup takes the backup, and lacks 8 to 11 verdicts.
- **Runs.** 3 of 3.

**Cause.** Only a node's start labelled a store, and a refill after a full disk went round that.

**Fix.** The label is checked and written at every opening. A store that 27175e74 left unlabelled is set aside under a free name and refilled, and a restore goes by what it holds.

**Test.** `RestoreTest.H1114_*`. The tester's script needs a table, which a new store no longer has. With one restart of the node added it passes, and fails on 27175e74. Its control passes as it is.
