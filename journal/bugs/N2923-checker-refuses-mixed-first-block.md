# N2923: The lab's checker counts a wrong verdict when a flow's first block holds two connections.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in one run of `bench overload --seed 1`.

**How it showed.** `block_order: its flow names no connection`, for a clean block 0 of 68 packets.

**Cause,** by reading. The API names no connection for a block that two have shared by one tag, and `BlockOrder` demands one of a flow's first block. That this block was such a one was not shown.

**Fix.** The checker knows which connections share a tag. It gives such a block the packets of a tag that two connections have within its time, and checks its counts as usual. If there is no such tag, it objects as before.

**Test.** `CheckerTest.N2923_*`. The first run left no record, so it could not be judged again.

**Review of the checker,** by a second model. It excuses a missing name only in a first block that two connections with one tag can have shared, and still checks its counts. The old test asked for less.
