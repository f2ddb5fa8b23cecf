# Runs of the outside check

[tests/live_check](../tests/live_check/README.md) is a tester's (a model). A reviewer (a model) copied it in, changed it in three ways, and made these runs.

## What was changed

**Which packets a block holds.** Where a flow begins inside a burst, several starts fit its times. The old search looked four blocks ahead, changed one flow at a
time, and tried only flows that began near the pool's block that did not fit, though a wrong start shows anywhere in the flow's life. It now looks at the whole flow, and
tries flows together. A block must still fit exactly. No real run here showed the flaw, so it was provoked in two true records by widening the times: with 1 ms of slack
and the sending dated 20 ms early, the old search failed on 96 and 208 blocks, and the new one on none.

**A reroute onto a stalled link** is a `drop` and then a stray `reroute`, as the manual says. That is now taken, but only both together, and only if the packet waited
there over 0.35 s. Seed 31004 has one.

**Address filters** follow F90: a finding of the pool or the strays that names no connection matches every address. The match must still be exact.

`--plant` catches all of its 36 plants, and two new ones: a prompt reroute told as a drop and a stray, and a busy pool's block with one packet too many.
