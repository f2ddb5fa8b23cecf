# N2422: `verify` takes some twenty times the CPU for a burst of SYNs whose sequence numbers are randomized.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** 12,000 honest SYNs, 50 us apart, through a function with `normalize` took 11.1, 10.4 and 7.8 s of CPU. With their numbers kept they took 0.3 to 0.5 s.
It is a regression of 1ff360d4: the earlier build took 0.5 s (2 of 2). The verdicts are right.

**Cause.** Only read. For each SYN, `time_by_numbers` walks all of `outside_` and builds a `Shape` for each packet. Behind a randomizer it never finds one.

**Test.** `tests/finds/field/randomized_syns_verify_slowly.py`.
