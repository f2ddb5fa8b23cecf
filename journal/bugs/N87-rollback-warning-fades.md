# N87: The warning that the ledgers had gone back in time went away by itself, and the loss was never told

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** After five `tenant add`, `status` was healthy, and 9 of 12 shown sequence numbers held other verdicts.

**Cause.** The warning compared a node's revision with the ledger's at each `status`, and any change raised the ledger's.

**Fix.** After a failed sync a node shows the last revision that group 0 sealed for it. If that is ahead in the log itself, group
0 records the alarm, and only a restore clears it. Meanwhile the ledgers take no claims, so a verifier whose writes no longer fit
cannot begin again on the old numbers. The seal also means that a tap cannot raise the alarm falsely.

With that proof the cluster could restore itself. We kept the manual's STUCK: an operator who has a newer copy can still put it
back.

**Test.** `Recovery.TheAlarmForPlainCopiesStaysUntilARestore`. The tester's script passes, and no number was reused in it.

**Cost.** Verdicts stop until the operator runs `restore --in-place`. `status` names one node that knew better, not all.
