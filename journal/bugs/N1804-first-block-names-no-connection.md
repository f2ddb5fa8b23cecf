# N1804: in the full fleet run, the checker could not match some blocks to packets

Status: open
Class: WRONG

**Found by.** [The full fleet run](../full-fleet.md), on three of its busy machines. The class is the cautious one, since nothing is traced.

**How it showed.** Two clean blocks, each the first of its flow, named no connection. The checker then missed their 8 and 62 packets in the chains' totals. One run on a single machine had shown the same.
On a third machine it could fit no packets to blocks that were `tap_blind`, with unknown contents, after its zone was cut off. That made 10 objections in all.

**Cause.** Not known. A block is left unnamed on purpose when two connections share a tag (K16), and the run had over 100 such pairs, so the checker may be wrong about the first two.

**Test.** None.
