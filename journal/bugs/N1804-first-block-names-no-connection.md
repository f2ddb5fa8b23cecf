# N1804: in the full fleet run, the checker could not match some blocks to packets

Status: open
Class: TEST

**Found by.** [The full fleet run](../full-fleet.md), on three of its busy machines. The class is the cautious one, since nothing is traced.

**How it showed.** Two clean blocks, each the first of its flow, named no connection. The checker then missed their 8 and 62 packets in the chains' totals. One run on a single machine had shown the same.
On a third machine it could fit no packets to blocks that were `tap_blind`, with unknown contents, after its zone was cut off. That made 10 objections in all.

**Cause.** Not known. A block is left unnamed on purpose when two connections share a tag (K16), and the run had over 100 such pairs, so the checker may be wrong about the first two.

**Test.** None can show what is left, the third machine's case. It happened once, on a fleet that we no longer have, and its record was not kept.

**Traced in part,** by a model that read the code. For the two unnamed blocks the checker has a fault that fits. `BlockOrder::add`, in lab/check/block_order.cc, objects with "its flow names no connection" to every own flow
that was never named, and makes no exception for a mixed block. A mixed block names none and ends its flow, so the objection comes just when it is the flow's first, as in both cases.
The checker should give such a block the packets of its tag. That the two were mixed is not shown, and the third machine's case is not traced.

That fault of the checker is mended, as [N2923](N2923-checker-refuses-mixed-first-block.md).

**Its class,** by a study (a model). What was traced is the checker's fault. The rest concerns blocks of unknown contents, was never reproduced, and is not shown to be right.
