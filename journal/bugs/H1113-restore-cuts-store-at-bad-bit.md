# H1113: Restore drops all that follows one bad bit in a store's write-ahead log, deletes that log and exits 0.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** backup.md: `restore` "refuses, and changes nothing, if ... The backup is damaged", and "Nothing is erased."
- **What happens.** It prints one warning of RocksDB's, and exits 0 "as of the newest copies". 10 or 11 of 12 verdicts are gone, and the source's log is deleted, so nothing can be saved from it. Unlike H503, the store is not taken for corrupt.
- **Cause.** `Salvage::add_store` opens the source for writing, with `kPointInTimeRecovery`, which is right only where other replicas exist.
- **Runs.** 3 of 3. **Fix.** Open read-only, and refuse damage that is not at the log's end unless `--force` is given.

**Test.** `tests/finds/ledger/restore_cuts_store_at_bad_bit.py`, which is expected to fail.
