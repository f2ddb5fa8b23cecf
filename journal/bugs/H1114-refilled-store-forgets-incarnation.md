# H1114: In a restored cluster, a store that was refilled after a full disk cannot be started again, and a restore prefers any older backup to it.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** failures.md: corrupt disks' replicas "catch up before they count". backup.md: "Each group goes on from its newest copy".
- **What happens.** In a restored cluster a disk fills, and a table is deleted to make room. The node refills, and all is healthy. At its next restart it tries to change over again, and exits with "Directory not empty". A restore from its store and an older backup takes the backup, and lacks 8 to 11 verdicts.
- **Cause.** `Driver::retry_full_disk` calls `RocksStore::reopen`, which sets the store aside and makes one with no incarnation row. By the code, once `store.before-STAMP` has been deleted, that restart empties the node instead.
- **Runs.** 3 of 3. **Fix.** Exit on damage there, as on any found while running.

**Test.** `tests/finds/ledger/refilled_store_forgets_incarnation.py`, which is expected to fail.
