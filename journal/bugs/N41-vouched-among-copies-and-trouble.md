# N41: Rarely, a block was vouched for though one of several copies was harmed, lost or unlogged

Status: fixed

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Seeds 2053597 (a tap lost one of five copies), 2065309 (a tap did not log one of three) and 2089733 (one of four was
rerouted), at commit `2e2c660`. Neither cause needs a lost packet: the played stories show them with a link that drops a copy.

**Cause.** Copies form a group if they are in the chain together. That was judged once, as the tagger's packets are dealt, by the time at
which each one's trace ends. Two kinds of trace end too soon.

1. A packet that is missing at a hop and then turns up has two traces. The second had taken the next copy's arrival, 0.5 and 1 s later,
   but only the first was looked at. So the next copy began a group of its own, and the loss was told in that (2065309, 2089733).
2. A blocked packet's trace ends when its witness logged it. The witness was paused for 4 s, so four copies reached the firewall together.
   It listed the oldest as the blocked one, which was in no group with the rest (2053597).

**Fix.** A copy is in the chain until its other half has left, and a blocked one until its witness's stall is over. When a missing packet
is paired, the blocks of its group become suspects of every group that began meanwhile (`Copies::note_found`), and wait for those. The groups
are not merged, since which packets had been dealt by then depends on how the logs were read.

**Test.** `Vouching.ALateCopyIsInTheChainUntilItHasLeft` and `Vouching.CopiesThatWaitedInAWitnessAreOneGroup`. Both fail on the old code. With
the fix applied to `2e2c660`, the three seeds play the same packets, and their blocks read `identical_copies`.

**Cost.** A late packet's block waits until that packet has left the chain, and for any group of its copies that began by then.
