# N2050: While a new function's witness has not heard of its chain, every packet is counted twice: in its block and as a stray.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 2, and verdicts.md: a stray is what fits no block. A function was inserted while its witness was cut off from the ledger nodes. Of 1,201 honest
packets, 1,201 came in blocks and 1,201 as strays, and the incident said that 2,402 were unverifiable. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The
control passed once on each.

**Cause.** Not traced. It seems that the exit's sightings are not tied to the tagger's across a point that has no log. H213 may be related.

**Test.** `tests/finds/operators/unheard_change_counts_packets_twice.py`, which is expected to fail.
