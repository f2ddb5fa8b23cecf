# H503: Restore does not refuse a damaged copy of a store: it moves the copy away, restores older data and exits 0.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md: "`restore` refuses, and changes nothing, if ... The backup is damaged", "A ledger node's `state/NODE/store` folder can take the place of a backup", and "Nothing is erased."
- **What happens.** In `restore db1-store monday.cwb` the store's copy lacks one table file. The command renames the copy to `db1-store.corrupt`, leaves an empty store under its name, logs that it is "refilled from the other replicas", restores Monday and exits 0. In the first run 6 of 8 verdicts were gone. By the code, an earlier `.corrupt` folder is deleted too; that was not run.
- **Cause.** `Salvage::add_store` calls `io::open_rocks_store`, whose `reopen` sets a damaged store aside as a node would. A store with no groups is then accepted.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.
- **Fix.** Open sources read-only, never set them aside, and refuse one that is damaged unless `--force` is given.

**Test.** `tests/finds/ledger/restore_moves_damaged_store.py`, which is expected to fail.
