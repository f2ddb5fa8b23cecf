# N642: a flood at a kernel tap that is paused, or a burst that just fits its ring, can cost another tenant's bulky chain records

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), as what is left of [N541](N541-flood-costs-a-bulky-chain.md).

**How it showed.** While nothing was read, a flood took three quarters of the ring, and another chain lost records that had fitted without it. The burst is reasoned from the code: it is never refused, so it is
never shed, and a witness with permissions may need seconds for it. Those blocks read `tap_overflow`, and never clean.

**Cause.** All chains share one ring, and only the process can free its room.

**Fix.** None. A lone chain is promised three quarters of the ring in a pause, and a program cannot take a record back. A ring for each tenant would mend it, but a witness orders all its records by one ring.
Shedding a burst that has lost nothing was rejected, since a flood of large packets could then have an innocent chain of small ones shed.

**Test.** `WatcherTest.Open_N642_AFloodCostsABulkyChainNoRecords`, which was N541's.

**Cost.** None.
