# N2048: If the settings have `control`, a restore onto new ledger machines exits 0 and gives a cluster that never forms.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: "The settings' ledger nodes may have any names and addresses". settings.md tells the operator to set `control`, and the restore's steps do
not mention it. For 30 s `status` asked whether the ledger nodes were up, which they were. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The control
passed once on each.

**Cause.** Only read. `write_bundle` copies `control` into each bundle, where it overrides the new founders. Nothing checks that it names a ledger node of the settings.

**Test.** `tests/finds/operators/restore_keeps_stale_control.py`, which is expected to fail.
