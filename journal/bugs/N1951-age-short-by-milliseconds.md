# N1951: a chain that was far behind gave an age that was a few milliseconds short

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), in [one starved run](../last-promise-check.md) of `tests/live_check --attach inline --seed 21`. On five cores it did not come back.

**How it showed.** Two of 21,000 answers gave `age_ms` as 49,589 and 25,894, when a block of one packet without a verdict had left the chain 49,592 and 25,900 ms before.
Both said `behind`, so promise 6 held, and that is the reason for the class. But a reader who took the age as exact would have thought those milliseconds complete.

**Cause.** Not traced. The check dates a packet's leaving after the exit has sent it on, so a starved inline exit may explain it.

**That guess cannot be right.** A model that read the check found that it takes the true age as the time of asking less the time of leaving. A later leaving makes that smaller, and so hides this fault.

**A likelier cause, only read.** `OwnedChain::complete_through` allows for `clock_error()`, which is the error of the times that were placed *lately*. `TapLink` lets it fade by 0.25 ms with each answer, on the ground that
times which a rougher clock placed soon get their verdicts. On a chain that is 25 or 50 s behind they do not. Its oldest block may have been placed some milliseconds late while the machine was starved, and the allowance is then gone.
That fits both the size and that it showed only far behind. A fix would keep the greatest error since the oldest undecided time was placed. So this is probably the product's fault, and not the check's.

**Traced** by a developer (a model), in the simulator. Answers took 60 ms on their way back while a block was placed, and the ledger was then down for 44 s. The age was 29 ms short. The tester's own run was not repeated.

**Fix.** A chain keeps the errors of the times that it has placed until its verdicts have passed them (`PlacingErrors`).

**Test.** `Freshness.N1951_*`, which failed without the fix.

**Cost.** An active chain's age is up to 1 ms greater, and a backlog's a thousandth more.
