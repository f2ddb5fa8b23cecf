# N2422: `verify` takes some twenty times the CPU for a burst of SYNs whose sequence numbers are randomized.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** 12,000 honest SYNs, 50 us apart, through a function with `normalize` took 11.1, 10.4 and 7.8 s of CPU. With their numbers kept they took 0.3 to 0.5 s.
It is a regression of 1ff360d4: the earlier build took 0.5 s (2 of 2). The verdicts are right.

**Cause.** Only read. For each SYN, `time_by_numbers` walks all of `outside_` and builds a `Shape` for each packet. Behind a randomizer it never finds one.

**What we did.** Once there is a clock, a SYN looks at only the next 256 packets. The case then took 0.9 s of CPU, against 0.6 s without the trigger (one run).

**Test.** None, since no test checks speed. The script that first showed it passes.
