# N2802: A NAT that may drop is accused if it holds a packet and its retry for 20 s each.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md says that a packet "that a function lets go within 30 s stays counted as blocked". A packet entered at 1 s and its retry at 19 s, and each left 20 s later. The second read `inject` (2 runs of 2). No node failed.
With other bytes in the second there was no finding (1 run). Keepalives of which 5% were held for up to 27 s got 9 of 96 chains accused, with `normalize` too. 27175e74 has it too (1 run).

**Cause.** Only read. The witness ties the first exit to the retry, of which it still has a copy, and not to the older hash in `Forgotten`. That hash expires 30 s after the first entry, so nothing is left for the second exit.

**Test.** `tests/finds/history/nat_that_holds_two_copies_accused.py`, which is expected to fail.
