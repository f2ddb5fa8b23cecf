# H509: When verdicts fill small ledger disks to their reserve, the whole cluster stops, and the retention can no longer be shortened.

Status: open
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/operations.md, "Retention": "Once most of a group's nodes are down to that, its chains fall behind, and `status`, `retention` and reads go on."
- **What happens.** Verdicts alone fill five 60 MiB disks to their tenth. With over 5 MiB still free, `status`, reads and `retention` all fail, and did so for the 50 s that one run watched. So the documented remedy cannot be given. With only 3 MiB of new data, one node of five stayed `disk full`, and the rest went on.
- **Cause, read from the code and not traced.** `keep_reclaiming` in src/node/run_node.cc forces a flush once the disk is short. The write buffer may hold 128 MiB, more than the reserve, so the flush meets a full disk. Each `RocksStore::reopen` must then write the same table. That would reach disks of up to about 1.3 GB. Larger ones were not tried.
- **Runs.** 2 of 2, and once more by hand. The control passes. 207f277 was not tried.
- **Fix.** Size the write buffer and compactions by the reserve, or make the reserve at least what a flush needs. Open with `avoid_flush_during_recovery`.

**Test.** `tests/finds/ledger/reserve_takes_cluster_down.py`, which is expected to fail.
