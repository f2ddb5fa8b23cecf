# H402: A function that sends four 16-byte frames a second can drop any number of packets with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** 38 frames that ended inside a VLAN tag hid 301 to 400 of 400 drops.

**Cause.** A veth counts such a frame, and Linux discards it before tc. Any surplus was an excuse without a bound.

**Fix.** Where the counter is exact, the excuse has a count, worked out from the surplus of frames and of bytes. Runts excuse nothing. Their time is still not clean, since the counts cannot prove that no longer frame was among them ([auditing by totals](../auditing-by-totals.md)).

**Cost.** The programs count bytes too.

**Test.** `AuditTest.H402_*` and `BalanceTest.H402_*`.

**Ran.** The tester's script: all 400 drops were told, twice. Our first try wanted most samples to show runts exactly, and told 371 to 381, since other frames pass while a sample is read.
