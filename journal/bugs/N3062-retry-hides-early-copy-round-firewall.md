# N3062: A blocked packet whose copy went round its firewall early can still read clean, if a retry of it passes.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** It is what is left of N2800, and breaks the same promise. A link copied 20 packets to the exit, and gave each to the firewall 100 ms later, which blocked it. An identical retry passed in between.
For 7 and 8 of them both blocks were vouched for, and the copy read `inject` (2 runs). With the retry blocked too, all were `reroute` (1 run). 518afbab has it too, for 14 (1 run).

**Cause.** Not traced. It seems that the copy is taken for the retry's exit, since runs time them only roughly, so no detour is noted.

**Test.** `tests/finds/history/retry_hides_early_copy_round_firewall.py`, which is expected to fail.
