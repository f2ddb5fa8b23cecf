# H501: A restore takes an old disk snapshot over a newer backup if the snapshot was started once, and drops what the backup held.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md, "Copies of the files": "Each group goes on from its newest copy, with all that was saved when that was made."
- **What happens.** The ledgers are put back from Sunday's snapshots and started, and `status` says `STUCK`. The operator runs the manual's own example, `restore db1-store db2-store monday.cwb`. It exits 0, says "as of the newest copies", and restores Sunday. In the first run 7 of the backup's 10 verdicts and a tenant were gone.
- **Cause.** `Salvage::add` in src/setup/recovery/salvage.cc ranks copies by (incarnation, term, index). One election on the old disks gives them a higher term than the backup has.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.
- **Fix.** Terms order copies only within one history. Rank a verdict group by the verdicts that it holds, and do not let a group 0 with `went_back` win by its term. Refuse if neither copy contains the other. Print which source each group came from.

**Test.** `tests/finds/ledger/restore_prefers_restarted_old_store.py`, which is expected to fail.
