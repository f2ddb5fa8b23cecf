# N5200: If one machine has all of a chain's taps and its verifier, what it misses in a standstill can read `drop`.

Status: open
Class: WRONG

**Found by.** A developer (a model), while fixing [N4663](N4663-one-machine-bears-itself-out.md). It has been shown only in simulated time.

**How it showed.** The taps and the verifier lost 0.5 s together, and 50 packets read `drop` at an honest function.
Packets must leave the machine between two of its taps, and its host must throw them away while it stands still, unknown to its kernel. A function on the same machine, with links inside it, loses none.

**Cause.** A verifier compares its taps' clocks with its own, and here they are one.

**Where the ledger is on that machine too, it is a limit.** In one history the machine stands still, and its host throws away what comes back from the function. In the other it runs on, and the function drops the same packets, of a sender that was that much faster.
Every clock is the machine's, so all readings agree. The second must be `tampered`, or a single server could tell no drop.

**Otherwise it can be cured.** `Reporter::take` already sees that the ledger's leader has gained on the verifier, and uses that only for freshness. Such a chain would have to doubt the time of that gain and of each election that was not measured,
and keep each finding back until a later report has been answered. Not tried. Nor was placing its verifier on another machine, which would need no new rule where there is one.

**Test.** `Sleeps.Open_N5200_*`, which is expected to fail.
