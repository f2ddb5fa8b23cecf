# N2048: If the settings have `control`, a restore onto new ledger machines exits 0 and gives a cluster that never forms.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: "The settings' ledger nodes may have any names and addresses". settings.md tells the operator to set `control`, and the restore's steps do
not mention it. For 30 s `status` asked whether the ledger nodes were up, which they were. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The control
passed once on each.

**Cause.** `control` went into the bundles unchecked.

**Fix.** `restore` refuses if it names none of the settings' ledger nodes.

**Test.** `RestoreTest.N2048_*`. The tester's script passes, with and without `--control`.
