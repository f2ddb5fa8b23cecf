# N1460: A withdrawn token works without limit on a gateway that is cut off with half of the verdict groups.

Status: open

Class: LATE

**Found by.** A tester (a model), who measured the fleet.

**Cause.** A gateway trusted its tokens only on a lease from group 0.

**Fix.** [The verdict groups hold the withdrawals](../reads-without-group-0.md).

**Test.** `tests/bugs/operator/reads_end_with_group_0.py`.

**Reopened.** This entry was "every tenant is cut off 30 s after group 0 loses its majority", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A withdrawn token works without limit on a gateway that is cut off with half of the verdict groups. The bound was 31 s at 207f277.
