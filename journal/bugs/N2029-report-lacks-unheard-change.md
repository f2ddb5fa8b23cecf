# N2029: A gateway that is cut off from group 0 signs a month's report as complete without the changes of settings that it has not heard of

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** export.md: `settings_changes` holds "Each change in the month". One gateway lost group 0 but not the verdict group, and the provider then
gave a function `may_drop`. After the month's end that gateway's report lacked the change, and checked with exit 0. The other's had it. All those nodes' clocks
agreed. 3 of 3 runs; the control passed.

**Cause.** `Reporting` (gateway/tenant/api_report.cc) takes the changes from the gateway's directory, and judges whether it is complete by the
chain's age alone. It ignores `FeedPage::complete_at`, which allows for an old directory.

**Fix.** A report has a shortfall unless the directory was current at the month's end or later, by both wall clocks.

**Cost.** A gateway that has been cut off since before the month's end signs it as `INCOMPLETE`.

**Test.** `MonthlyReports.N2029_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
