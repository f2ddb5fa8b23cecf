# K61: a corrupt table lay unread, so its disk counted as healthy while others were lost

Status: fixed

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** In `faults --seed 77013` two more disks were emptied before anything read the bad block, and a group then refused reads
for good.

**Cause.** RocksDB checks a block only when it is read, and old verdicts seldom are.

**Fix.** A store checks its tables' checksums: the first 512 MiB before it opens, and all of them again and again on a thread, at 8 MiB/s.
Checking everything at each start would be simpler, but would add minutes to the recovery from a power cut once stores are large.

**Test.** `StoreDamage.ADamagedBlockIsFoundAtTheStartWithoutBeingAskedFor` and `ABlockThatIsDamagedLaterIsFoundWithoutBeingAskedFor`. Two
older tests, which expected a store with a bad table to open, were replaced by these and by
`AReadOfADamagedBlockStopsTheStoreAndItStartsEmptyNextTime`.

**Cost.** Up to 512 MiB of reading at each start, and a steady 8 MiB/s at most. In a store of a terabyte, damage can still lie for a day and
a half. The checks read through the page cache, so they see the disk itself only for tables that have left it.
