# N2644: A restore drops the changes in a backup that it was given, without a word, if another source is of a later restore.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** backup.md: "Copies conflict if each holds something that the other lacks, as when a cluster has run on from an older snapshot or backup", and `restore` then refuses.
A tenant was added between two backups. The first was restored, and the cluster backed up again. A restore of the second and third exited 0 with no doubt, and the tenant was gone.
The chain was idle. By the code, one with verdicts would make its own group conflict, but group 0 would still not be named. It showed in 5 of 5 runs, and the control passed once.

**Cause.** Only read. `Salvage::choose_among` leaves the copies of group 0 from earlier incarnations out of the comparison, on the guess that the operator has made their changes anew.

**What closed it.** The exception is gone. That alone did not pass the script: a trail took any entry before its first for expired, though a restore makes its numbers leap. Now only later entries of the same incarnation push one out. Such sources now conflict, and `--force` takes the later incarnation.

**Test.** `Copies.N2644_*`. We saw it fail without the fix. The tester's script passes.
