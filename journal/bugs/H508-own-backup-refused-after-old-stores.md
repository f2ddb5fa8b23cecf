# H508: A cluster that was restored from stores of 7102f34 refuses its own later backups as another cluster's.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/backup.md, "Taking a backup": "a restore needs those two, and nothing else". It is to refuse only if "The backup is another cluster's".
- **What happens.** After `restore STORES`, a restore of the cluster's next backup exits 2: "the backup is of another cluster". The advice is `--force`, which also turns the other checks off.
- **Runs.** 3 of 3. The control passes. The script needs the program of 7102f34, as its docstring says.

**Cause.** The folder was named after an export key that did not yet exist.

**Fix.** `reincarnate` makes the key if there is none. A folder that has the empty key's name counts as unnamed.

**Test.** `RestoreTest.H508_*`. We did not rerun the tester's script, for want of a build of 7102f34.
