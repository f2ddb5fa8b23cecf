# F9: one flipped bit in a tap's cache made all honest traffic `tampered`

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `ledger/corrupt_cache_is_believed`: 6,000 drops and 6,000 injections. With `--pulse` the cluster restored
itself.

**Cause.** Neither file had a checksum, and a wrong key or number is valid protobuf.

**Fix.** `CacheFile` puts a CRC before the contents, and leaves a damaged file aside. Its header begins with zeros, which no
protobuf message does, so a released file is still told apart and read. Such a file is unchecked until it is next written.

**Test.** `CacheFileTest.NoFlippedBitOrLostEndIsBelieved` tries every bit and every length, and `ReleasedDataOpensWhole` has the
old caches. Both forms of the script pass.

**Cost.** A new format of 8 more bytes. A tap with a damaged cache forwards only once it has reached the cluster, as with an empty
disk.
