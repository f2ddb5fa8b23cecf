# N470: with no fault, a rerouted copy in a dense stream can leave its block clean, and a slow firewall can get the link above it accused

Status: fixed

**Found by.** A developer (a model), in fresh keepalive stories.

**How it showed.** A copy came each 5 ms, among other packets. One was led round the firewall. Its block read clean, and the `reroute` was told 8 s later.
In other stories a firewall took 150 ms or 1 s from its first packet, and the first link was told of up to 131 injections.

**Cause.** A run's sum ignores order. So it adds up when each copy takes its neighbour's arrival, as long as the run ends in a copy. The hop then handed that
wrong order to the hop above, which trusted it. The fix of [N361](N361-blocked-copy-forgotten-by-a-replay.md) made more such sums fit, and so accused two more stories of 6,000.

**Fix.** A run that holds copies among other packets is read in full, except in a flood. That exposed two older flaws, which are mended too.
A copy that was left over was taken for the altered form of the next one. And a copy that had been paired with an earlier one's sighting further down
was told as injected when it arrived in time. The counts are in [loose-streams.md](../loose-streams.md).
Reading in full only near blocked or returned copies mended about a fifth as many stories.

**Test.** `Keepalives.ARerouteInADenseStreamSpoilsItsBlock` and `Keepalives.ASlowFirewallAccusesNoLinkAboveIt`. Without the two smaller fixes,
`Keepalives.OutliveRestartsAndNewKeys` and `MixedTroublesWithCopies.NoFalseAlarmWithRestarts` fail.

**Cost.** Outside floods, each hop makes one table lookup for each packet, and asks its tap for every run that holds a packet twice among others. It was not timed.
After a change of verifier, one replay of a copy that was paired so can pass for its late arrival.
