# P10: Without the `macvlan` module nothing was clean, and `status` said healthy.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), playing a provider.

**Cause.** A tap's report to group 0 said only whether a chain was unwatched. A device of its own that it could not make went to `/healthz` alone.

**Rule.** A tap reports whatever trouble its `/healthz` has.

**Test.** `tests/bugs/kernel/missing_module_reads_healthy.py`, which fails on ee3e5331.
