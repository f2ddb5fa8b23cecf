# N4662: A link's change to a packet's envelope can make a second of the next, honest function's blocks `unchecked_change`.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), in 5 of 1,000 fresh simulated seeds: 94660000386, 94660000424, 94670000436, 94670000467 and 94670000468. Each has passive taps, and a `modify` on an earlier link at that moment.

**Cause,** from reading. The link sets a reserved bit of the VXLAN header. `FlagsWatch` refuses a frame that leaves with such bits unless it has seen it enter with them, and a passive witness may see the exit first, or miss the entry.

**Test.** None. `chainwitness-lab simulate --seed 94660000424` shows it, until its story moves.
