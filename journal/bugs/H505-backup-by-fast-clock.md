# H505: If the backup was taken from a machine with a fast clock, a signed export of a period that the restore lost checks as complete.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/export.md, "Checking": "If the ledger itself may not have had the whole period, the summary ends with `INCOMPLETE`". docs/backup.md: "Take a backup, from any machine".
- **What happens.** `backup` runs with a clock that is an hour ahead. A chain is added and tampered with, the backup is restored, and the chain is added again. A signed export of the lost period has no finding and is `VALID` with exit 0. The `verdicts_lost` record of another chain ends an hour in the future, and `incidents?since=2s` still says `lost` 10 s after the restore.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.

**Cause.** The loss was dated by the machine that took the backup.

**Fix.** It begins at the earlier of that date and the verdict groups' own last dates. So stored backups are mended too.

**Cost.** The loss may be dated up to a tick of the ledger too early.

**Test.** `RestoreTest.H505_*`. The tester's script passes, with and without `--control`.
