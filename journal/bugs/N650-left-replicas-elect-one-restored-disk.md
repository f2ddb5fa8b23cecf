# N650: replicas that had left a group elected one restored disk over a running majority

Status: fixed

**Found by.** A developer (a model), in a review of N623's fix, and at the same time a tester (a model), on the real programs.

**How it showed.** One ledger machine was down while the others were drained, each as it led group 0. It was then restored alone, and won. The live members erased their
copies. Later tenants, chains and shown verdicts were gone, and `status` said `healthy`, against promise 5.

**Cause.** N623 let a replica that has left vote for a restored candidate with an older log, and the vote counted as a healthy one. Two of them were a majority of the
backup's list. N188's vote of an erased replica had a narrower form of this: with one member that lagged, it made the vote unanimous.

**Fix.** Such a vote says that it is waived, and counts only if at least half of the candidate's list was restored. My first fix counted it as recovering, which left the form with the laggard.

**Test.** `Schedule.ReplicasThatHaveLeftAreNoHealthyMajorityForARestoredDisk` and `Schedule.AReplicaThatHasLeftDoesNotElectOneRestoredDiskWithALaggard`. The tester's script
depends on a race, so it is not in CI.

**Cost.** One field in a vote. If a member has left since the backup, and under half of the backup's members are restored, only a later copy can win.

**Since then.** That count was not enough ([N780](N780-restored-old-members-beat-running-majority.md)). No vote is waived now, and both tests still pass.
