# H501: A restore took a once-started disk snapshot over a newer backup.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/backup.md, "Copies of the files": "Each group goes on from its newest copy, with all that was saved when that was made."
- **What happens.** The ledgers are put back from Sunday's snapshots and started, and `status` says `STUCK`. The operator runs the manual's own example, `restore db1-store db2-store monday.cwb`. It exits 0, says "as of the newest copies", and restores Sunday. In the first run 7 of the backup's 10 verdicts and a tenant were gone.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.

**Cause.** `Salvage` ranked copies by incarnation, term and index. Terms order copies only within one history.

**Fix.** It takes the latest copy that holds the last verdict of each chain, and the last entry of each audit trail, which any other copy has applied. If none does, it refuses. It prints each group's source. See [whose state](../whose-state.md).

**Cost.** Up to two more reads of a backup that has rivals.

**The earlier test.** `Copies.H501_*`. The tester's script passes, with and without `--control`.

**Left.** A part of it still stands, as [N2363](N2363-restore-drops-acknowledgement.md).

**Mended in part.** It was found as: "A restore takes an old disk snapshot over a newer backup if the snapshot was started once, and drops what the backup held." That case passes. The entry stays open for what its title says.

**What closed it.** The fix of [N2363](N2363-restore-drops-acknowledgement.md).

**Test.** `Copies.H501_*` and `Copies.N2363_*`.
