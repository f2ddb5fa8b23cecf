# H509: When verdicts fill small ledger disks to their reserve, the whole cluster stops, and the retention can no longer be shortened.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/operations.md, "Retention": "Once most of a group's nodes are down to that, its chains fall behind, and `status`, `retention` and reads go on."
- **What happens.** Verdicts alone fill five 60 MiB disks to their tenth. With over 5 MiB still free, `status`, reads and `retention` all fail, and did so for the 50 s that one run watched. So the documented remedy cannot be given. With only 3 MiB of new data, one node of five stayed `disk full`, and the rest went on.
- **Runs.** 2 of 2, and once more by hand. The control passes. 207f277 was not tried.

**Cause.** The write buffer of 128 MiB, and tables of 64 MiB, did not fit in the reserve of a small disk. The flush that was to reclaim room filled it.

**Fix.** The buffer, tables, base level and manifest are sized as shares of the reserve. At the greatest reserve, 4 GiB, the first three are as before.

**Cost.** More flushes and compactions on disks under 40 GiB. We did not measure them.

**The earlier test.** `RocksStoreTest.H509_WritesAndErasesWithinItsReserve`. The tester's script no longer fills its disks in time, since the store now compacts as it goes; its control passes. With 51 MiB of ballast in place of 44, and 30 s more of traffic, it gave three 200s at 5,584 KiB free, and on 27175e74 three 503s (one run each).

**Its test was unsteady, and the store was at fault.** It failed once in CI, and in 7 of 120 loaded copies. When compaction is starved, the upper levels grow past their sizes, and one merge then wrote more than the reserve.
We first guessed that level 0 alone was the cause; with that bounded, 13 of 320 still failed. On a disk under 40 GiB writes now also wait while compaction is behind, and 0 of 300 failed. The test is unchanged. What the waiting costs was not measured.

**The fix is undone.** With buffers that small, `LosesNothingOnAFullDisk` took minutes, and once aborted: the disk filled as RocksDB changed logs, and Debian's build then failed an assertion in its file writer.
We did not trace that. The store has its 128 MiB buffer again, and that test is as it was in 27175e74. The attempt is in 50d39c9b.

**The test then** was `RocksStoreTest.Open_H509_*`, which is expected to fail.

**What closed it.** The reserve now follows the store, and not the store the reserve. A flush, a compaction or a start writes at most the store's own size, so verdicts stop once less than that and a tenth of the disk is free. The limit of 4 GiB stays, and RocksDB's settings are untouched.
So a disk under 7 GiB holds half the verdicts that it did, one of 10 GiB two thirds, and one of 40 GiB or more as many.

**Test.** `RocksStoreTest.H509_*`, whose restart failed by the former reserve. The tester's script waits for a tenth, which is no longer reached. Made to wait for `status` to say "no room for verdicts", it gave three 200s at 11,516 KiB free (one run).

A reviewer (a model) objected that the test writes 0.5 MB at the reserve, where that of 50d39c9b wrote 5 MB. The reserve has a tenth of the disk, here 1.6 MB, for what is written while a compaction runs. The undone fix made such writes wait, and this one does not. A node at its reserve writes only ticks and commands.
