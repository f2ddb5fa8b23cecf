# V1302: A kernel tagger's outage counts twice in coverage and hours.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** 31 s of 107 read as 55% watched.

**Cause.** The ledger remembered one span. The strays of the packets that passed each replaced it, so the record of the restart was news again.

**Fix.** Each tagger has a list of outages, and each moment is in it once. It takes edition 6. [The design](../coverage-by-outages.md) has the options.

**Cost.** Hours that 0.7.0 saved stay as they are, and the manual says so.

**Test.** `Coverage.V1302_*` and `DrawnCoverage.*`. `tests/bugs/reports/outage_counts_twice.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
