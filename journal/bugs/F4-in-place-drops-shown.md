# F4: `restore --in-place` on whole, equally new disks dropped verdicts that had been shown

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** 18 times of 18. It also made `LedgersAreRestored` fail now and then.

**Cause.** Each replica began a new history from what it had applied, and threw its log away. Followers learn of a commit with the
next heartbeat, so the last verdicts were only in their logs.

**Fix.** A restored replica now keeps its log, and an ordinary election picks the best:
[restoring-by-election.md](../restoring-by-election.md).

**Test.** `Restores.InPlaceKeepsAVerdictThatOnlyTheLeaderHadApplied`. The tester's script lost nothing in 6 stops.

**Cost.** A new key in the store, two fields in a vote, and a new ledger command. After a restore, claims wait until group 0 has
heard from their group, which took under a second.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `test_stores_restore_all_that_was_shown_though_one_is_old` in `tests/setup/recovery_check.py`.
