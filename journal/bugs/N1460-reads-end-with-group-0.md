# N1460: every tenant is cut off 30 s after group 0 loses its majority

Status: fixed

Class: LATE

**Found by.** A tester (a model), who measured the fleet.

**Cause.** A gateway trusted its tokens only on a lease from group 0.

**Fix.** [The verdict groups hold the withdrawals](../reads-without-group-0.md).

**Test.** `tests/bugs/operator/reads_end_with_group_0.py`.
