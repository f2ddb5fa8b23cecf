# N371: `verify` can accuse honest captures if a clock step, a stall or jitter puts one identical packet just on another's time

Status: open

**Found by.** A developer (a model), with random traffic on the real programs. It is what is left of N267.

**How it showed.** As `drop`, `reroute` or `inject`. With a blocked keepalive and a step of a whole number of its periods, in about 1 run of 17. With blocked keepalives and 25 ms of jitter, in 27 of 300,
where it was 39 before N267's fix. With blocked keepalives and a stall or any step, in about 1 of 100. With a step and nothing blocked, in 1 of 100.

In about 1 random chain of 600, the program from before N267's and N345's fixes is right and this one is not (see N420). Most have blocked copies and a second event, and some get hundreds of false findings.
These were not traced. N423 may have the same cause.

**Cause.** The wrong copy is on time, so nothing in that capture speaks against it.

**Fix.** None. A capture would have to be lined up with the later ones too, or its guess be passed on to the verifier as one.

**Test.** `Keepalives.Open_N371_AClockStepsByTheirPeriodBesideABlockedOne`.

**Cost.** None.
