# V1323: A report that is signed while the tagger is dead says that 100% was watched.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** A third had been watched.

**Cause.** An outage counted only once its record came.

**Fix.** A read adds the time for which the chain is behind. That is `not_yet_known`, is not watched, and has its packets estimated. [The design](../coverage-by-outages.md) has the options.

**Test.** `Coverage.V1323_*`, `DrawnCoverage.*`, and `test_V1323_*` in `tests/cli/page_truth_check.py`. `tests/bugs/reports/outage_counts_twice.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
