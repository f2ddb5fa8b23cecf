# N6551: A CPU that stalls with held frames stops each CPU that their connections move to, for up to a second.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md). It is the price of [N1686](N1686-stalled-cpu-reorders.md)'s fix, before which the bound was 50 ms.

**How it showed.** One CPU stalled for 200 ms as it let a frame go. One more packet of that connection then stopped a second CPU for 176 and 183 ms.

**Cause.** A parked queue stays shut for 12 ms, or until it is full. Its CPU then spins in a softirq, and takes no other tenant's packet meanwhile.
By the code, the same second is spent if an administrator removes a hold device's qdisc or the hub's filters while frames are held, and on a ring of over 16 CPUs ([N6552](N6552-three-cpus-wait-for-each-other.md)).

**It can do more harm than the reordering did.** That cost about 100 packets in 500 million their place, all in watched chains, and lost none. A ring of 1,024 frames at 100,000 a second is full after 10 ms, so a wait of 180 ms would lose 17,000, of any tenant. That figure is reasoned, not measured.
Only a stall of over 50 ms is worse than before, and the stalled CPU's own packets fare as badly without a tagger. No tenant is known to be able to cause one.

**Fix.** Such a frame is [parked, and no CPU waits](../no-cpu-waits.md). In the same stall the second CPU's thread stopped for 0.7 to 10 ms in six runs, on cores that other work shared. A stall that outlasts the queue is [N7000](N7000-endless-stall-reorders.md).

**Test.** `StalledGatesTest.N6551_*`, and `HarmedGatesTest.N6550_*`, which now also removes the hub's filters.
