# H1112: After a restore, verdicts and incidents were erased by the backup's old retention times.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** backup.md: "Each group goes on from its newest copy, with all that was saved when that was made." Repeating a change of the retention time is its last step.
- **What happens.** The time went to `forever` after the backup. The only disk left has the verdict group and not group 0. Both are restored, and the ledgers start 7 s before the gateway. 23 of 64 verdicts are erased before any command can be given. The source store still has them.
- **Runs.** 3 of 3.

**Cause.** `reincarnate` put the backup's retention times straight into force.

**Fix.** Each is held until the operator sets it again. Ledger nodes are told `forever` meanwhile, and `status` names those that wait. See [whose state](../whose-state.md).

**Cost.** One command for each time, and a `degraded` status until then.

**The earlier test.** `Incarnations.H1112_*`. The tester's script passes, with and without `--control`.

**Left.** A part of it still stands, as [N2364](N2364-restore-leaves-history-time-unheld.md).

**Mended in part.** It was found as: "A restore from a store and an older backup erases the store's verdicts by the backup's retention time, before the operator can lengthen it again." That case passes. The entry stays open for what its title says.

**What closed it.** The fix of [N2364](N2364-restore-leaves-history-time-unheld.md).

**Test.** `Incarnations.H1112_*` and `Incarnations.N2364_*`.
