# H505: If the backup was taken from a machine with a fast clock, a signed export of a period that the restore lost checks as complete.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/export.md, "Checking": "If the ledger itself may not have had the whole period, the summary ends with `INCOMPLETE`". docs/backup.md: "Take a backup, from any machine".
- **What happens.** `backup` runs with a clock that is an hour ahead. A chain is added and tampered with, the backup is restored, and the chain is added again. A signed export of the lost period has no finding and is `VALID` with exit 0. The `verdicts_lost` record of another chain ends an hour in the future, and `incidents?since=2s` still says `lost` 10 s after the restore.
- **Cause.** `back_up` in src/cli/backup_command.cc dates the file by its own machine. `plan_restore` takes that for `lost_from`, and as a floor for the stamp. `untold_loss` in src/gateway/tenant/lost_time.cc then finds no overlap.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.
- **Fix.** Date a backup by the ledger's calendar, or take the earlier of the two dates for `lost_from`.

**Test.** `tests/finds/ledger/backup_by_fast_clock.py`, which is expected to fail.
