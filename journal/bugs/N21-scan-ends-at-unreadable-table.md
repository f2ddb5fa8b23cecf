# N21: a scan could end early, and report success, at a table that it could not read

Status: fixed

**Found by.** Suspected by a tester (a model) from RocksDB's later fixes 11782 and 11786. It did not repeat on the product then. I
reproduced it in a test.

**How it showed.** With three tables in one level and the first block of the second damaged, a scan gave the first table's rows and no
error. A snapshot for another replica, or a backup, would so have lacked the rest.

**Cause.** RocksDB 7.8.3's merging iterator drops a child's error when it moves to the next file, or past a deleted range. The first needs
no range deletion at all. Compactions in that version do not take this path.

**Fix.** The store counts, for each thread, the data blocks that missed the cache and those that were then added to it. A difference across
a scan is a failed read, whatever the iterator says. I looked at wrapping the file system, which sees `EIO` but no checksums, and at
`ignore_range_deletions`, which avoids the code but would need every erased range to be erased key by key.

**Test.** `StoreDamage.AScanDoesNotEndQuietlyAtATableThatItCannotRead`.

**Cost.** Snapshots and backups now pass through the block cache.
