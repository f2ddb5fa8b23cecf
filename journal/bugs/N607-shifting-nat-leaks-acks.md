# N607: after a new key, a NAT that shifts sequence numbers can leak bare acknowledgements, and they read clean

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function with `nat` and `normalize` translated and shifted 50 acknowledgements after a new key, and then let 40 out as they came.
There was no finding and no unknown contents, against promise B5. The tester saw the same on a connection whose SYN was never seen.

**Cause.** By reading: each shifted bare acknowledgement is a mere lookalike, so the connection's way stays `guessed_ends` however many follow, and
`fit_unchanged` returns `kNew`.

**Fix.** None was tried: it was found too late. A rule that trusts a run of lookalikes could accuse an honest NAT, and needs testing on real ones.

**Test.** `tests/bugs/verdicts/shifting_nat_leaks_acks_clean.py`.

**Cost.** None yet.
