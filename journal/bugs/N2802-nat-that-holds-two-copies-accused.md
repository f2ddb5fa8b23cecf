# N2802: A NAT that may drop is accused if it holds a packet and its retry for 20 s each.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md says that a packet "that a function lets go within 30 s stays counted as blocked". A packet entered at 1 s and its retry at 19 s, and each left 20 s later. The second read `inject` (2 runs of 2). No node failed.
With other bytes in the second there was no finding (1 run). Keepalives of which 5% were held for up to 27 s got 9 of 96 chains accused, with `normalize` too. 27175e74 has it too (1 run).

**Cause.** The first exit was tied to the retry, of which the witness still had a copy. The older packet's trace expired 30 s after its own entry, so nothing was left for the second exit.

**Fix.** If a packet that leaves fits an older trace as well as the copy that it is taken for, that copy's trace takes the older one's place (`Forgotten::trade`).

**Cost.** A blocked packet's excuse for one late exit is renewed by each lookalike that passes. That exit is unknown, and never clean. Each changed packet costs one more look-up, which we did not measure.

**Test.** `Lookalikes.N2802_*`, which fails without the fix. The script that first showed the bug passed (1 run).
