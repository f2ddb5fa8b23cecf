# N471: after several changes of verifier and a witness's restart, a keepalive in a slow function can still read `reroute`

Status: fixed

**Found by.** A developer (a model), in the played stories of [N360](N360-slow-hop-across-a-replay.md), once that was mended.

**How it showed.** An IDS held every packet 950 ms, and keepalives came each second. 1 of 5,200 stories ended in a false `reroute` of one packet.

**Cause.** The checkpoint listed one old arrival as free, probably because its owner had paired it with a later copy. In the replay each copy took the arrival of
the one before. The last was left over, and was taken for a copy that had been lost while the firewall's witness was blind.

**Earlier attempts.** None beyond N360's. An owner could refuse any arrival to a copy that is queued behind others, but then a quick lane for keepalives would read as drops.

**Tried** by a developer (a model). A replay that takes no arrival for free passes the test, which bears the cause out. But it accuses a link with a quick lane, in both `TwoLanes` tests.
A replay that does not trust the checkpoint's word that the hop was in step still fails. Neither was kept.

**Since** the fixes of [N1020](N1020-dropped-retry-after-restart-clean.md) and [N1021](N1021-retries-after-new-key-accuse-others.md), its one story has no finding, nor has any of the 5,200 from seed 20,001.
N1021's fix was then undone. The one story still has no finding; the 5,200 were not run again.
Nobody has traced why, so the cause may remain. No story is known that shows it.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). It pairs no copies, and the next owner [gets the counts](../handing-over-the-core.md).

**Test.** `SlowIds.NorIfTheLastOwnerPairedACopyWrongly`.
