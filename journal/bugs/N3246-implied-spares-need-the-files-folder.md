# N3246: Beside a listed spare, the implied ones drop out of the bundles of a restore without the set-up folder, and of `init --data-dir`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** Five ledger machines have implied spares, and the operator lists a sixth on a machine of its own. The set-up folder is then lost. `restore` exits 0 with no warning, and no bundle has an implied spare (2 runs of 2).
Nor has any of `init`, if `--data-dir` overrides the settings' `data_dir` (2 runs of 2). Both controls keep all five. 518afbab, which kept none beside a listed one, has it too.

**Promise.** [Operations](../../docs/reference/operations.md#where-chains-go): "They stay when you list a spare later." [Backups](../../docs/reference/backup.md#taking-a-backup): a restore needs the backup and the settings, "and nothing else".

**Cause.** `imply_spares` knows of former spares only by their files in `identities`. It looks while the settings are read, so before the flag is applied, and never at the backup's nodes.

**Test.** `tests/bugs/operator/implied_spares_need_the_files_folder.py`, also with `--flag`. Both are expected to fail.

**Fix.** `--data-dir` is applied before the spares are worked out. Those that the folder does not show are kept aside in the settings, and `restore` takes the ones that its backup has. That was the plan, and the script still failed: an implied spare joins only when it first runs.
So with the folder lost, `restore` takes all that were not removed. A cluster that never had them then gains them, on machines that have every key anyway. The script's two cases are now marked as fixed.
