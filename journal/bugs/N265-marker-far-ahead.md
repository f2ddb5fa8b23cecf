# N265: without `--entry`, the reroute of a run's last packet could be told as a drop and an injection

Status: fixed

**Found by.** A tester (a model), as one seed of its random traffic.

**How it showed.** The packet went round a function of 200 ms, past 2,000 others.

**Cause.** Later captures knew it only by its 24-bit marker, and a marker that far ahead is taken for chance.

**Fix.** The first capture that matches a marker announces the whole digest.

**Test.** `Unalike.WithoutAnEntryARunsLastPacketIsKnownFarAheadOfItsTime`.

**Cost.** One more landmark for each run.
