# P9: One TCP stream whose ends are on two CPUs makes the tagger stop holding, for ever longer.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that tried the product as a provider would.

**How it showed.** One connection of 1 Gbit/s crossed a lone chain for 30 s, on four CPUs. In our run 65% of its packets read `timing_noise`, and the log said three times that the chain's connections trade CPUs.

**Cause.** A spell ends on all CPUs at once. Data that leaves one CPU's queue draws acknowledgements on that CPU, whose forerunners are just leaving the other's. Those draw more data there. Each CPU then spun until the
other's backlog was through, so neither's was. After 2 ms both went on, and the chain was distrusted.

**Fix.** Of two such CPUs, the one with the smaller frame [parks it](../parking-frames.md) and goes on. The same run then had no `timing_noise` and no distrust. It still had 6% of `tap_overflow`, on a machine at a load of 70 ([U36](U36-bulk-traffic-first-seconds-overflow.md)).

**Test.** `BothWaysGatesTest.P9_*`. Without parking, each try of 3 s had distrust, in 4 of 4. With it, 1 try in 20 did at a load of 130, and 1 in 4 on an emulated Linux 6.1, so the test has several tries.
What is left is [N1480](N1480-two-cpus-trade-held-connections.md).
