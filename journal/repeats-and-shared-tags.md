# Which connections leave the pool, and what a flow is named

## Repeats

After a loss or a gap, a stream of identical packets is of unknown contents until it pauses. In the pool it takes every other connection's packets with it: in the design's model, one keepalive and one restart made 53% of the reference mix unknown
(not our run). So the tagger gives a connection that repeats a packet its own flow.

- **At the second copy, and before its run is dealt.** A DNS query has one retry. If the first try is lost, the retry's block is the one in doubt, so waiting for a third copy would not help (G36).
- **In fixed memory.** An exact set of 3.5 s of digests would be tens of megabytes on a busy chain. The table has at most 16,384 slots of 16 bytes, sized by the pool's rate. A slot that is always overwritten catches quick repeats and never
  a slow stream in a flood. One that is kept for the window does the opposite. So each slot has both. In the tests it catches at least 180 of 190 retries at 500 packets/s, and a stream of 10 a second among 100,000 within 8 s.
- **Only the pool's packets and trickles are looked up,** so a busy flow pays nothing. A trickle that repeats stays out of the pool, and such a flow ends after 3.5 s of silence and not 15.

It does not see packets that differ only in their IP id, which are copies behind `normalize`. That would take a second digest at the tagger. From 8 packets a second such a connection gets its flow anyway.

`bench cluster --rate 12500 --chains 20 --servers 4 --seconds 15 --repeats 0.01`, on three cores of a machine with a load of 80, had 87.8% and 96.5% timely coverage in two runs, and no wrong verdict. 207f277 had 83.4% in one, and
we had 97.3% in one with no repeats. In the second run 281 blocks were `identical_copies`. All but five were the repeating connections' own, and those five were of the chains' first 2 s.
Runs with repeats are fetched in full, which took the bytes beside the exit's feed from 27 to 121 a packet; 207f277 had 99.

## Two connections with one tag (K16, F64)

A flow was named after its first connection, and showed another's packets under that name if their 32-bit tags collided, or if they differed only in their VLAN.

A 64-bit tag would cost 4 bytes on each of the exit's 12 to 14, change the manifest's format, and still leave the VLANs. But the tagger sees each packet's whole connection. It keeps a print of the flow's in room that the entry had spare,
marks a block that gets another's packet, and ends the flow. That verdict shows no connection. The two still share blocks, as they would in the pool, and findings name each rightly.
