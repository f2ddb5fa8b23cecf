# H1113: Restore drops all that follows one bad bit in a store's write-ahead log, deletes that log and exits 0.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** backup.md: `restore` "refuses, and changes nothing, if ... The backup is damaged", and "Nothing is erased."
- **What happens.** It prints one warning of RocksDB's, and exits 0 "as of the newest copies". 10 or 11 of 12 verdicts are gone, and the source's log is deleted, so nothing can be saved from it. Unlike H503, the store is not taken for corrupt.
- **Runs.** 3 of 3.

**Cause.** The source was opened for writing, and RocksDB stops at a bad record without an error.

**Fix.** It is opened read-only, and `find_log_damage` checks each record of its logs and manifest. Damage is refused unless the restore is forced. A log that has only lost its end is what a crash leaves, and passes. See [whose state](../whose-state.md).

**Test.** `StoreDamage.H1113_*` and `RestoreTest.H1113_*`. The tester's script passes, with and without `--control`.
