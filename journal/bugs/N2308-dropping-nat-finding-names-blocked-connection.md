# N2308: What a NAT with may_drop alters or replays is told under an unrelated connection that it blocked.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "A finding that names a connection names the true one". A NAT blocks three packets a second of one connection, and alters or replays five of others. Every finding names the blocked
connection, in 3 of 3 runs. If it blocks nothing, all are right (1 run). It is older than f04d657a (1 run).

**Cause.** Only read. At a function that translates, any blocked packet of that time is taken as an extra packet's clue, and `Teller::add_clue` gives the finding its entry. The finding is still named.

**Test.** `tests/finds/core/dropping_nat_finding_names_blocked_connection.py`, which is expected to fail.
