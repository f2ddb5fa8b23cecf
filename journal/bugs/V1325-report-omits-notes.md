# V1325: The report leaves out notes and their authors.

Status: fixed
Class: WRONG

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** Only the last acknowledgement was in the signed file, and none while it had lapsed.

**Cause.** `IncidentDigest::add` did not copy `other_notes`.

**Fix.** It does, and the page lists all entries in the order of their times.

**Cost.** Notes take room in which other incidents could be listed.

**Test.** `MonthlyReports.V1325_*`, and `test_V1322_V1325_*` in `tests/cli/page_truth_check.py`.
