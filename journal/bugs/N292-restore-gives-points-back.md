# N292: a restore gave a kernel chain's interfaces back to their former tenant, who then read another tenant's connections

Status: fixed

**Found by.** A tester (a model), on the real programs. The first figure is from its runs.

**How it showed.** After a backup a chain was removed, and its plain points went to another tenant. After the restore the first
tenant read verdicts on thousands of the other's packets.

**Cause.** The fix of N82 remembers only whose a VNI is.

**Fix.** Taps and gateways also remember whose each watched interface is, and the same rule removes the restored chain.

That was not enough: the tenant still read of 1,542 packets. A removed chain stays on its taps for 10 s or more, and its witnesses
and exit go on logging and forwarding. N82's fix had the same hole, and so had a chain that was already closing in the backup.
Such a chain is now marked `evicted`, and no tap takes a packet for it.

**Test.** `Recovery/Points.*`, `Recovery.TwoTapsOfAServerKeepTheirInterfacesOfOneName`,
`Exit.ForwardsTheLastPacketsOfARemovedChainButNoneOfAnEvictedOne` and `Fixed_N292_restore_gives_points_to_former_tenant`.

**Cost.** A line for each watched interface in the caches of taps and gateways.
