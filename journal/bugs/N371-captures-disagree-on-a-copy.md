# N371: `verify` can accuse honest captures if a clock step, a stall or jitter puts one identical packet just on another's time

Status: fixed

**Found by.** A developer (a model), with random traffic on the real programs. It is what is left of N267.

**How it showed.** As `drop`, `reroute` or `inject`. With a blocked keepalive and a step of a whole number of its periods, in about 1 run of 17. With blocked keepalives and 25 ms of jitter, in 27 of 300,
where it was 39 before N267's fix. With blocked keepalives and a stall or any step, in about 1 of 100. With a step and nothing blocked, in 1 of 100.

In about 1 random chain of 600, the program from before N267's and N345's fixes is right and this one is not (see N420). Most have blocked copies and a second event, and some get hundreds of false findings.
These were not traced. N423 may have the same cause.

**Cause.** The wrong copy is on time, so nothing in that capture speaks against it.

**Fix.** N370's census. Where a capture was off time among copies, or a function blocked some, a finding stands only if the counts at the two ends of its hop differ. A block that loses all its findings is
unknown, as `identical_copies`.

One more cause showed. A late copy that was given the one copy that all the others had passed over was taken for a held packet, and left out. It is now only doubted.

In 1,200 random chains the earlier program accused 7 of 534 honest ones. This one accused none of 1,721 in 4,000 others.

**Test.** `Keepalives.AClockStepsByTheirPeriodBesideABlockedOne`, and `tests/bugs/captures/random_copies.py`.

**Cost.** The alignment is still wrong in these cases, so some honest blocks are unknown. A hop that drops one copy and adds another, with no packet between that parts them,
gives unknown blocks and no finding. Where one copy was really harmed, that hop can still be told of too many.

**Since.** The census and the wrong alignment that this admits are gone: [the design for capture files](../captures-by-counts.md). A copy is no longer matched by its time alone.
