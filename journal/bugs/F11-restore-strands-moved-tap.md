# F11: A running tap that moved after the backup was refused after the restore, and carried nothing

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** The exit logged that another process had registered under its name, and no packet arrived.

**Cause.** Only a process's first sync may register. The restore had brought back the old address.

**Fix.** A sync says which restore its node last heard of. One that has missed a restore may register again.

**Test.** `Recovery.ARunningTapThatMovedAfterTheCopyKeepsItsName`. The tester's script passes.

**Cost.** None.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `Incarnations.SendPacketsToWhereTheSettingsHaveATap`.
