# H508: A cluster that was restored from stores of 7102f34 refuses its own later backups as another cluster's.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md, "Taking a backup": "a restore needs those two, and nothing else". It is to refuse only if "The backup is another cluster's".
- **What happens.** After `restore STORES`, a restore of the cluster's next backup exits 2: "the backup is of another cluster". The advice is `--force`, which also turns the other checks off.
- **Cause.** Those stores have no export key. `make_draft` writes `cluster` from the empty key, and `compare_with` makes the real one later.
- **Runs.** 3 of 3. The control passes. The script needs the program of 7102f34, as its docstring says.
- **Fix.** Make the key in `reincarnate` if there is none.

**Test.** `tests/finds/ledger/own_backup_refused_after_old_stores.py`, which is expected to fail.
