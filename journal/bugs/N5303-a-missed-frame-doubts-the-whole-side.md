# N5303: A frame that a new port passes before its program is attached puts all of the chain's blocks of that time in doubt.

Status: open
Class: CLEAN

**Found by.** `bench cloud`, as part of [N4692](N4692-a-ports-lost-race-blinds-the-chain.md). One run left 7 deeds untold. It was first filed as needless doubt.

**Cause.** A lapse named no port, so it excused any guest's packets for up to 3 s, and spoilt every block of its time. A tap is that late only if the guest speaks at once, or if Linux's lock on all interfaces is held for long.

**Rule.** Each lapse of a port names its guest's Ethernet addresses, and excuses only packets that may be that guest's. [A doubt is its own port's](../port-doubts.md) has the design, and the options that lost.

**What is left.** The lapse still excuses any guest's packets, as in 0.7.0: on a routed link, in a count, in edition 5, for the first 3 s of a new owner, and in a set without `mac own` ([N8061](N8061-second-address-of-a-late-port.md)). There nothing says whose a packet is.
`PortDoubts.Open_N5303_*` is expected to fail. The tester also saw two more ways, in one run each, with a port that was blind and 50 drops against its neighbour. With two reloads of that server 35 were told, since `is_whole()` refuses a chain with a blind port.
With an instance that joined or left every 2 s 23 were told, probably since each rewind forgets the headers. Neither was traced, or run again after [N8063](N8063-busy-blind-port-costs-neighbours-verdicts.md)'s fix.

**Measured.** With a machine that speaks before its taps attach every 2 s, 0.7.0 told 21 of 80 deeds against a neighbour, accused the link of 96 drops, and left 2,854 of the neighbour's packets unknown. Now all 80 are told, nothing else, and none is unknown.

**Test.** `PortDoubts.N5303_*`, `PortsTest.N5303_*`, `KeeperTest.N5303_*`, and `tests/bugs/cloud/hasty_guests_hide_deeds.py`.
The script has no mark. At a load of about 150, 10 of 20 runs left steady packets unknown, though none accused falsely, and 2 failed to set up. It pauses the taps while it makes a device, and did not then print for how long.
We take those pauses to have outlasted the chain's patience with an instance: two runs with one forced pause of 2.3 s gave the same picture. All 29 later runs that set up had pauses of at most 1.6 s, and passed.
