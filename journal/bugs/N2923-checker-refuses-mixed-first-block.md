# N2923: The lab's checker counts a wrong verdict when a flow's first block holds two connections.

Status: open
Class: TEST

**Found by.** A developer (a model), in one run of `bench overload --seed 1`.

**How it showed.** `block_order: its flow names no connection`, for a clean block 0 of 68 packets.

**Cause,** by reading. The API names no connection for a block that two have shared by one tag, and `BlockOrder` demands one of a flow's first block. That this block was such a one was not shown.

**Fix.** None was tried. The checker needs the connection to find the block's packets.

**Test.** `BlockOrder.Open_N2923_*`.
