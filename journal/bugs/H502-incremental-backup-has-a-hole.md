# H502: After an older backup is restored, the next incremental backup leaves out verdicts that its base does not have.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/backup.md, "Taking a backup": "The file holds every verdict and setting that was saved before the command began", and "With `--since`, it leaves out the verdicts that an earlier backup has".
- **What happens.** Retention erases a quiet chain's oldest verdicts between Monday's backup and Tuesday's. Monday's is restored, so they are back. Wednesday's is taken `--since` Tuesday's, and says that it "holds all that was saved". A restore of all three files exits 0, and those verdicts are not there. A read gives 200 with 7 of 12 verdicts, and does not say `expired`.
- **Runs.** 3 of 3. The control passes. 207f277 has no `--since`.

**Cause.** A held range began at its list's prefix, so it claimed rows that the base never had.

**Fix.** It begins at the first row that the base has or left out. A restore refuses a stored backup whose bases lack the first row of a range, unless it is forced.
With such ranges the sender could give empty chunks for ever if its chunks were under 8 KiB, as in the tests, so it now sends a row in any case.

**Test.** `IncrementalBackup.H502_LeavesOutOnlyWhatItsBaseHas`. The tester's script passes, with and without `--control`. The control first failed on our fix of H501, which took an earlier incarnation's audit trail for a conflict.
