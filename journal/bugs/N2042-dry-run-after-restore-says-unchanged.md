# N2042: After a restore, `chain apply` and its dry run say `unchanged` for a chain whose taps they put back to the backup's settings.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** chains.md says that `--dry-run` prints the difference. A chain's egress moved after the backup, and its taps kept the new one. For the output of `chain
list --toml`, the dry run and the real run both said `0 changed, 1 unchanged`. All 601 later packets then went to the former egress. So the runbook's edit of one chain
silently undoes the later changes of all the tenant's others, and revives removed ones. Only `status` had said that they differ. It showed in 2 of 2 runs on 2904ccd1, and
1 of 1 on 27175e74. The control passed once on each.

**Cause.** `list_differences` and `save_chain` compare with the backup's record, and ignore the taps' `DECLINED` leftovers. Clearing `from_backup` is what
changes the taps.

**Fix.** A chain from the backup that one of its taps has declined counts as changed. The dry run prints it, and says that its taps have other settings. The command waits for them, and a tap that still declines a chain is never ready for it.
The cluster can know that only of taps that have changed over.

**Test.** `Changeovers.N2042_*`. The tester's script passed, with and without its trigger.
