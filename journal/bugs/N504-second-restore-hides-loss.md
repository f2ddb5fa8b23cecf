# N504: the verdicts that a removed chain got between two restores were lost untold

Status: fixed

**Found by.** A tester (a model), on the real programs, beside N503.

**How it showed.** A chain was live in the first backup and removed in the second. What it was shown between the restores was gone, and its reads did not say `lost`.

**Cause.** Its list ends where the second backup says that it should, and a retired chain has no verifier to record a loss.

**Fix.** Gateways and taps remember the chain's last version. If that is later than the retired record's, its list counts as cut short, as in N357. They remember by VNI,
so the loss stays untold if another chain took that VNI between the restores (N603), or if none of them has kept its disk.

**Test.** `Recovery.ARemovedChainThatRanOnAfterTheWrongBackupHasLostItsTail`, and N503's script.

**Cost.** Every period of such a list reads `lost`.
