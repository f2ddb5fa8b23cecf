# H502: After an older backup is restored, the next incremental backup leaves out verdicts that its base does not have.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md, "Taking a backup": "The file holds every verdict and setting that was saved before the command began", and "With `--since`, it leaves out the verdicts that an earlier backup has".
- **What happens.** Retention erases a quiet chain's oldest verdicts between Monday's backup and Tuesday's. Monday's is restored, so they are back. Wednesday's is taken `--since` Tuesday's, and says that it "holds all that was saved". A restore of all three files exits 0, and those verdicts are not there. A read gives 200 with 7 of 12 verdicts, and does not say `expired`.
- **Cause.** `extend_held` in src/setup/recovery/backup.cc begins each held range at the list's prefix, not at the first row that the base has. `SnapshotSender::leave_out` in src/raft/snapshot.cc checks only the last row. `read_with_bases` does not check that a base has a range's first row.
- **Runs.** 3 of 3. The control passes. 207f277 has no `--since`.
- **Fix.** Begin a held range at the base's first row, or at the start of its own `left_out` range. Make a restore refuse a range whose first row no base has.

**Test.** `tests/finds/ledger/incremental_backup_has_a_hole.py`, which is expected to fail.
