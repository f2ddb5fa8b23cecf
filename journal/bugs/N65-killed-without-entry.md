# N65: without `--entry`, a packet killed by a TTL of 0 or a broken checksum is clean

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** Each of three such harms left its block clean.

**Cause.** The manifest's count of unhealthy packets did make the run's check fail. But the run was then cut by its
marker, and the MAC, which leaves those fields out, matched.

**Fix.** `FirstLinkWatch` compares the first capture's unhealthy packets, from marker to marker, with the manifest's
count and sum. If some packet is undeliverable and they differ, the blocks of that time are `no_evidence`. Doubting
every undeliverable packet was rejected, since honest multicast has a TTL of 1.

**Test.** `Accounting.WithoutAnEntryAKilledPacketIsNotClean`.

**Cost.** Without `--entry`, an honest TTL of 1 in a run that also has unfinished checksums, or nothing healthy, is
unknown. So is any wrong checksum, since the manifest does not say how a packet was unhealthy.
