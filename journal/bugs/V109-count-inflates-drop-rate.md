# V109: While a chain is counted, its drop rate is far too high.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A loss of 0.02% read as up to 100%. It is V711.

**Cause.** A count's strays brought their drops, and nothing brought the packets that passed.

**Fix.** Each report of a count says how many packets each tagger let in. They are `only_counted` in every total, and in the alerts' divisor. It takes edition 6. [The design](../coverage-by-outages.md) has the options.

**Cost.** About 25 bytes a second for each tagger of a counted chain.

**Test.** `Coverage.V711_*`, `DrawnCoverage.*` and `tests/alerts_test.yml`. `tests/bugs/core/count_inflates_drop_rate.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
