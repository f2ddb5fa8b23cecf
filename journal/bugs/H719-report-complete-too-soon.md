# H719: A gateway whose clock is fast signs a monthly report as complete before the month is over.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** export.md: `shortfalls` says "Why it is `INCOMPLETE`: the month is not over". The requirements: the promises hold when clocks drift or step.
- **What happens:** with one gateway two minutes fast, its report checks with exit 0 and no altered packet. The month's true report has one. That gateway's export of the same period rightly exits 3.
- **Cause:** `Reporting::take_hours` (api_report.cc) uses the gateway's clock alone, while hours go by the ledger's.
- **Runs:** 2 of 2. Control passed. **Fix:** take the earlier of both clocks, as `Export::whole_until` does.

**Fix.** A report takes the date up to which it is whole from `read_whole_until`, as an export does. That goes by the earlier of the gateway's and the leader's
wall clocks.

**Cost.** One more read of the ledger for each report.

**Test.** `MonthlyReports.H719_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
