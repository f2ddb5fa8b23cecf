# H503: Restore does not refuse a damaged copy of a store: it moves the copy away, restores older data and exits 0.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/backup.md: "`restore` refuses, and changes nothing, if ... The backup is damaged", "A ledger node's `state/NODE/store` folder can take the place of a backup", and "Nothing is erased."
- **What happens.** In `restore db1-store monday.cwb` the store's copy lacks one table file. The command renames the copy to `db1-store.corrupt`, leaves an empty store under its name, logs that it is "refilled from the other replicas", restores Monday and exits 0. In the first run 6 of 8 verdicts were gone. By the code, an earlier `.corrupt` folder is deleted too; that was not run.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.

**Cause.** Sources were opened with a node's code, which sets a damaged store aside.

**Fix.** `read_rocks_store` opens them read-only and checks every table. Damage is refused, with `--force` too. See [whose state](../whose-state.md).

**Cost.** Each store is read whole once more.

**Test.** `EachHarm.H503_*` and `RestoreTest.H503_*`. The tester's script passes, with and without `--control`.
