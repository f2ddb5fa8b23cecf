# V1324: A report that is made in a stall says "As of" now, and lacks earlier tampering.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** It had 42 of 542 reroutes.

**Cause.** The gateway knew how far it was complete, and used that only for a shortfall.

**Fix.** A report has `complete_until`, which the command and the page show.

**Test.** `Coverage.V1323_V1324_*`, and `test_V1324_*` in `tests/cli/page_truth_check.py`.
