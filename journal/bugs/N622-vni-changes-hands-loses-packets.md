# N622: an inline tap lost packets as a restored chain took its VNI back

Status: fixed

**Found by.** CI. The script of [N343](N343-restore-of-a-readded-chain.md) failed by chance, with 5,399 of 5,400 packets.

**How it showed.** At 1,000 packets/s, with 16 clusters on 12 cores, 12 runs lost 1 to 14 packets. Half of the runs were of `c110a1d`, which loses them too.

**Cause.** The end of the old chain and the start of the new one were two jobs for the data thread. Packets that it read in between found no chain.

**Fix.** A removal goes in the same job as the chain that is set next. Setting the new chain first was weighed, but a packet could then pass those that the old one held.

**Test.** `TapServer.LosesNoPacketBetweenAChainsRemovalAndItsHeirsStart` sends a packet between the two calls. `tests/bugs/operator/restore_of_readded_chain_accuses.py`
shows it only by chance. At the higher rate, none of 14 runs lost a packet after the fix.

**Cost.** None.
