# N405: after a witness's restart, a normalizer is accused if payloads repeat

Status: open

**Found by.** A tester (a model).

**How it showed.** A function changes nothing and takes 0.5 s. After its witness restarts, TCP that cycles through 7 payloads, and fragmented zeros,
get some tens of `inject` and `drop`.

**Cause.** By reading: packets that entered before the restart are tied to later lookalikes, as shifted or renumbered. Those then leave with no copy
left, and `may_be_unseen` excuses only a packet that looks like the one before it.

**Fix.** None tried in code. The first wrong tie is made before anything shows that payloads repeat. Doubting every shifted or renumbered packet while
unseen ones may be inside should mend it, but would leave 4 s of each real normalizer's traffic `unverifiable` at each start.

**Test.** `tests/bugs/verdicts/restart_makes_normalizer_accused.py`.

**Cost.** None yet.
