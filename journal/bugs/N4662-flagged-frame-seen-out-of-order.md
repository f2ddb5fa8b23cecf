# N4662: One simulated seed in 200 fails, since a link's change of VXLAN flags makes an honest function's blocks `unchecked_change`.

Status: fixed
Class: TEST

**Found by.** A tester (a model), in 5 of 1,000 fresh simulated seeds: 94660000386, 94660000424, 94670000436, 94670000467 and 94670000468. Each has passive taps, and a `modify` on an earlier link at that moment.

**Cause.** The link sets a reserved bit of the VXLAN header. `FlagsWatch` refuses a frame that leaves with such bits unless it has seen it enter with them.
The simulator logs a few entries late, after their exits. A real witness reads both sides from one ring, and the simulator already kept that order for packets that need a tie.

**Fix.** It keeps the order for a packet with flags too. Its random draws are the same up to that packet. All five seeds then pass.

**Test.** `Simulations.N4662_*`, whose seeds failed without it.
