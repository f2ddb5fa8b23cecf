# H1112: A restore from a store and an older backup erases the store's verdicts by the backup's retention time, before the operator can lengthen it again.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** backup.md: "Each group goes on from its newest copy, with all that was saved when that was made." Repeating a change of the retention time is its last step.
- **What happens.** The time went to `forever` after the backup. The only disk left has the verdict group and not group 0. Both are restored, and the ledgers start 7 s before the gateway. 23 of 64 verdicts are erased before any command can be given. The source store still has them.
- **Cause.** `reincarnate` (src/control/incarnation.cc) takes the backup's time, and the first tick applies it by the store's later clock.
- **Runs.** 3 of 3. **Fix.** Erase nothing after a restore until the operator confirms the time, and have `status` ask for that.

**Test.** `tests/finds/ledger/restore_erases_by_old_retention.py`, which is expected to fail.
