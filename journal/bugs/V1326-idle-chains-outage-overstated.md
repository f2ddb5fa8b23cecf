# V1326: An outage is overstated on a chain that is mostly idle.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** 62 s of 130 read as 15% watched, and 15% of the packets.

**Cause.** Idle time counted only while it was unwatched, and was taken to be as busy as the busy time.

**Fix.** Idle time is watched time, and an outage is taken to be as busy as the same length of time before it. The figure is called an estimate. It takes edition 6. [The design](../coverage-by-outages.md) has the options.

**Test.** `Coverage.V1326_*`, `DrawnCoverage.*`, and `test_V1323_V1326_*` in `tests/cli/page_truth_check.py`.
