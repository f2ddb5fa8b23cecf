# G32: nothing warns before the ledgers' disks fill, and `retention` and `status` then fail

Status: fixed

Class: LATE

**Found by.** A reviewer (a model), on the real programs.

**Cause.** Group 0 shares its store with the verdicts, which took the last byte.

**Fix.** [A forecast and a reserve](../years-of-running.md).

**Test.** `tests/bugs/operator/verdicts_fill_the_disks.py`, and `DiskWatch.*`.
