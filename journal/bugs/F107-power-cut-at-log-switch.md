# F107: a power cut at a log switch, on one replica, lost shown verdicts with no synced byte touched

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** The old write-ahead log lost its unsynced end, and the new one kept its unsynced start. 10,000 to 27,000 verdicts were
then missing on that replica. Seven zeroed bytes inside a log did the same.

**Cause.** A log that ends with a whole record is no tear to RocksDB, and it skips the rest of a block after a zeroed header in silence.
Either way it went on replaying after the gap.

**Fix.** Replay stops at the first batch whose sequence number does not follow the one before (`GapFinder`). My first plan was to leave this
to F2's tally. That would have set the store aside, and replicas write the same data and so switch logs at nearly the same time: one power
cut could have emptied a majority. A gap after the last sync is no damage, and must cost nothing that was synced.

**Test.** `StoreDamage.APowerCutBetweenTwoLogsKeepsAllThatWasSynced`, which also checks that the store is not set aside, and the zeroed
headers of `EachHarm`. Both of the tester's scripts pass, with their variants.

**Cost.** None. It also guards the first start on a store of an earlier release.
