# Trying the deferred saves

A tester (a model) read and tried two changes that it had not written: verdict groups keep changes in memory for up to 5 s, and gateways dated polls by the leader's clock.
The first lost no verdict. The second was unsound, and is taken out.

| Bug | What | State |
|---|---|---|
| [N6600](bugs/N6600-step-rows-part-replicas.md) | Replicas that were upgraded at different times expired different verdicts | Fixed |
| [N6601](bugs/N6601-leaders-clock-dates-polls.md) | Errors of the leader's clock added up, and stale data read as current | Fixed |
| [N6602](bugs/N6602-woken-leader-says-current.md) | A deposed leader that had stood still gave ages that were too small | Fixed |
| [N6603](bugs/N6603-whole-ledger-stands-still.md) | So does a whole group that has stood still, for a verifier that is cut off | Open |

## Dating a poll

The leader's clock was meant to keep a quiet chain current under a slow leader ([K93](bugs/K93-busy-ledger-costs-neighbours.md)). These are the statuses that said `behind` in 120 simulated seconds,
of 670 to 1,080, for a chain that is 1.5 s late. Each is one run.

| The leader stalls again and again for | Dated by when it was asked (kept) | By the leader's clock, for 2 s at most | By the leader's clock, with no limit |
|---|---|---|---|
| 80 to 140 ms, evenly or at random | 0 | 0 | 0 |
| 160 ms | 1 | 0 | 0 |
| 200 ms | 436 | 431 | 351 |
| Up to 160 ms, at random | 9 | 9 | 9 |
| Up to 200 ms, at random | 145 | 108 | 101 |
| Understates an age, when answers are slow and a clock is slewed by 1.5% | Never | By up to 30 ms | By 1.2 s |

I guessed that K93's test needed the dating, and planned the middle way. It does not: the early reports do the work.
