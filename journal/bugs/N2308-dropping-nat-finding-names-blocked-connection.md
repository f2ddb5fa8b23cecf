# N2308: What a NAT with may_drop alters or replays is told under an unrelated connection that it blocked.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "A finding that names a connection names the true one". A NAT blocks three packets a second of one connection, and alters or replays five of others. Every finding names the blocked
connection, in 3 of 3 runs. If it blocks nothing, all are right (1 run). It is older than f04d657a (1 run).

**Cause.** At a NAT any kept packet may be an extra one's original, and the finding took the name of the first.

**Fix.** It is named only if the witness says that the extra packet seems to be of that packet's connection.

**Test.** `Excuses.N2308_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
