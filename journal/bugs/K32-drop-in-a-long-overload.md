# K32: A drop early in a long overload has the wrong range, and is never told if the verifier is replaced

Status: fixed

**Found by.** The project's own list of known wrong answers. The reviewer (a model) saw that the enabled twin of its test passed on a wrong
range.

**How it showed.** The drop was in block 2, and its range was 10 to 21.

**Cause.** A lost packet may be explained by any lapse of the next 0.4 s. So each takes the next one's count, and the packet that is left
over is the overload's last. A replay found every budget unspent. And a budget's memory of its blocks was forgotten with it.

**Fix.** The checkpoint has each tap's debts: how many packets from before the cursor its lapses paid for, and their flows' first blocks. A
replay charges them to the earliest of those lapses, and lets them move on. Lapses are named by the tap's own time: with a margin in its
place, one lapse counted wrongly would either accuse or hide. A forgotten budget hands its blocks to the one that paid for its packets.

**Test.** `Streams.ADropEarlyInALongOverloadIsTold` and `...OutlivesTheVerifier`, which check the range and fail on the old code;
`Streams.ALongOverloadAccusesNobodyAcrossVerifiers`; `Checkpoint.FormatThreeIsReadWhole`.

**Cost.** Checkpoint format 4. Past 1,024 flows in one unbroken overload, the range begins at block 0. Debts are kept for missing packets
only: an injection among unlogged packets may still be excused by a replay, which was reasoned and not tried.
