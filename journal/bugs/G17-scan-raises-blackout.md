# G17: A scan can raise a blackout on a chain with over 16 servers on one port, and a short blackout may raise none if connections differ in both server and port.

Status: fixed

Class: WRONG

**Found by.** A tester (a model), with a real firewall.

**How it showed.** The firewall blocked 40 probes of closed ports in 4 s, while nothing else came. That raised a `blackout`.

**Cause.** The ledger knew only that packets were blocked and none passed. By counts and times, a dead firewall after a quiet time (N481) looks the same.

**Fix.** A verdict has a 16-bit print of its first packet's service. The ledger keeps the last 32 that passed, and tells a blackout only once one of those is blocked.

| Other option | Why not |
|---|---|
| Traffic must pass right up to the blackout | It undoes N481, and a scan that never stops meets every end of a burst. |
| A blocked packet's connection must have passed | Each DNS query is a new connection. |
| The verifier asks the tagger for names | It needs those of packets that passed long before, and forgets them at a failover. |

**Cost.** 2 bytes a round in the tagger's feed, and 4 in a stored verdict that has the print: one with policy drops, a thin pool's, and every 16th other. One packet a block is a sample, so a short blackout of a
pooled chain whose every connection goes to another server may go untold. Its blocks still count the drops.

**The earlier test.** `tests/bugs/clients/scan_raises_blackout.py`, and `NewBlackouts.AScanIsNoneUntilAServiceThatPassedIsBlocked`.

**Reopened.** This entry was "a scan of an idle tenant raises a blackout", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A short blackout of a pooled chain whose connections all go to different servers may raise no incident. Blocks still count the drops.

**Test of what is open.** `tests/bugs/clients/blackout_of_many_servers_untold.py`, which is expected to fail. No `blackout` is raised. Only about 40 of its 150 blocked packets count as policy drops.

**What closed it.** The tagger looks at the first 16 packets of each pool's block. If most of the last 32 different services share a port, a new server on that port gets the print of the port alone.
We weighed splitting the stored 16 bits between port and address, but with 8 bits a scan of 40 ports would match in one case of seven. Leaving the address out always would make a scan of a tenant's other addresses a blackout.
A chain with over 16 servers on one port can now take such a scan for one, if nothing at all passes for 2 s.

**Test.** The same script, which we saw fail without the fix, and `PoolServices.*`.

**Reopened** by a second model, from reading. The script's case is mended. But the fix brings back the first bug, as the entry admits: a scan can raise a critical `blackout` on a chain with over 16 servers on one port. And connections that differ in their ports too still have no service in common. No test shows either.
It was found as: "A short blackout of a pooled chain whose connections all go to different servers may raise no incident."

**What closed it.** If every connection is new, a scan and a dead firewall leave the same evidence, so no guess is right. `PoolServices` is gone, and a `blackout` needs an exact service that had passed. What was withheld is now told as `all_blocked`, which is true of both: `info`, and `warning` after 10 s.
It becomes a `blackout` under the same id once such a service is blocked. Bursts of probes add up among themselves, and never with other bursts. Appends that an earlier release logged tell nothing new.

**Test.** `NewBlackouts.G17_*`, and both scripts. That of many servers now asks for `all_blocked`. The library tests need the new type, so we did not see them fail.
