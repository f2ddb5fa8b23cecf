# N612: adding hundreds of chains at once stalls a tagger in the kernel

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a regression from the brake (N351, N562).

**How it showed.** One tenant got 510 chains with plain `rx` points. Another tenant's chain had no verdict for 2.7 s, against promise B12, and for 3.9 s on a
busier machine. Without the brake it was 1.0 s. The tagger's restart with those chains took 2.3 s in place of 0.9 s. No packet was lost.

**Cause.** `Brake::add_slot` added eight HTB classes for each chain on the tagger's thread, and each takes longer than the last. A pull waited behind all the new chains.

**Fix.** A thread of the brake's own adds the queues, and replaces its device. Adding a queue takes the kernel's lock for network settings, which attaching needs too, so the thread rests three times as
long as it works. In one run each on a busy machine, the other chain had no verdict for 4.9 s before and 1.4 s after, and for 1.1 s with `tx` points, which have no brake. A restart took 1.1 s.

A first try kept the work on the tagger's thread, for half the time at most. Adding the chains still cost 6.1 s, probably since their other work counted as rest.

**Test.** `SurgingGatesTest.ANewChainDoesNotWaitForItsBrake`. `tests/bugs/kernel/new_brakes_stall_tagger.py` shows it on the real programs. It has no marker, because its limit of 1.8 s depends on the machine's speed.
The other tests of the brake now wait for its queues.

**Cost.** One more thread. A chain has no brake until its queues are there: a moment for one chain, and some seconds for the last of hundreds.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.
