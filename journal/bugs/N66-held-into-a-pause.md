# N66: a packet held for 8 s while hundreds pass it is clean, if it is let go in a pause

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** Bursts came 10 s apart. One packet was held for 8 s, and `verify` exited 0.

**Cause.** An overtaken packet was placed with the last that overtook it, so its delay was measured in traffic and not
in time.

**Fix.** If five overtook it over 400 ms ago, and the next packet is on time by the old offset, the clock did not step,
and the packet is placed by it. With no later packet, its block is `not_captured`.

Two versions failed the test of random chains. Lateness alone accused packets that were reordered as a stall drained (17
of 600 seeds). Time since the first overtaker, by the capture's clock, accused those near a clock step (7 of 3,000). It
now counts only time on which clock and timeline agree, and 6,000 seeds passed.

**Test.** `Accounting.APacketHeldIntoAPauseIsADrop`.

**Cost.** A stall that catches only an overtaken packet is now a drop, as it is live.
