# H1210: The report on the page leaves out the gaps and the harm that its file has.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Show the report of a month with over 20 incidents and a restart
- **Expected.** Its gaps and its harm by kind, as in the file
- **Seen.** Neither is shown, and the outage's incidents fall past the first 20
- **Cause.** web/report.js

**What we did.** The report gives the harm by kind, and lists gaps apart from other incidents.

**Test.** `Currency.test_*H1210_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
