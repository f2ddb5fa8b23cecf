# N260: in capture files, a link could take a UDP checksum away, and the block was clean

Status: fixed

**Found by.** A tester (a model), as a lead that it saw once.

**How it showed.** One IPv4 datagram with a checksum of 0 was clean. The live system calls that `modify` (F52).

**Cause.** In IPv4 no checksum counts as a right one.

**Fix.** A capture may have no more such datagrams from an address than the one before it, unless a function lies between or it is the whole capture's habit. Counting avoids asking an earlier capture about one packet, which may not have been read that far.

**Test.** `Accounting.ALinkCannotTakeADatagramsChecksumAway`.

**Cost.** Without `--entry` it is still not seen on the first link, which is part of K10.
