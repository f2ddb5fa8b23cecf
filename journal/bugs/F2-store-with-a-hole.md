# F2: one flipped bit in one replica's MANIFEST lost every shown verdict, and the node called itself healthy

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** A bit was flipped in a record's length while the node was stopped. Once that node led, none of the shown verdicts could
be read, and the loss spread as other disks were replaced.

**Cause.** The store assumed that damage can only make it old. RocksDB took the bad record for a torn tail, forgot a table, and replayed the
newer write-ahead log over the hole.

**Fix.** Every write merges its serial number into one row, and a store whose count of writes differs from its last serial is set aside at
the start. [store-proof.md](../store-proof.md) has the design and the options. The tally covers all groups, so a hole in group 0's state,
which was only suspected, is found the same way.

**Test.** `EachHarm.LeavesAFirstPartOfTheWritesWhicheverFileItHits` does six kinds of harm to every file of a store, at every manifest
record. With the old store all six fail. The tester's script passes, also with `--truncate` and `--spread`.

**Cost.** One more memtable insert for each write. The store's format is now 2, so 9bb1a7a refuses a store that this release has opened. A
hole that a store already had before its first start under this release is found only if it is in a Raft log, a chain's steps or group 0's
chains.
