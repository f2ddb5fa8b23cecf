# Reviews of changed tests: reads, history and acknowledgements

A model that wrote none of these changes compared each test with that of ee3e5331. Judgements are from reading, unless a run is named.

| Test | Judgement |
|---|---|
| `Acknowledgements.N2627_*` | Accepted. The sixth author still gets 409, now for bytes. `P33_PastTheLimit…` holds the count. |
| `Notes.PastTheLimitPushOut…`, now `InStoredLogsStill…` | Accepted. It asserts the same, of the commands to which it still applies. |
| `LongOutage.CountsOnceInTheHoursUnwatchedTime` | Accepted. It asks for an exact number. |
| `LongOutage.P32_MakesNoOldPacketsRecent` | **Too weak.** It passes with `dated_at` ignored, since counting the outage turns the minute too. `P32_ThatIsToldLate…` was added, and fails then. |
| `page_check.py`, `commands_check.py` | Accepted. Each asks for a longer text. |
| The scripted gateway's new members, and the fixture's plain bodies | Accepted. No assertion changed. |
| `MachineTest.Open_N3241_*`, replaced by `LongWindows.N3241_*` | Accepted. The old one asked to erase a verdict of unknown age. The new ones ask for exact places. One with random retention times was added. |
| `service_print_test.cc`, deleted | Accepted. Its class is gone, and `scan_raises_blackout.py` still holds that a scan is no blackout. |
| `blackout_of_many_servers_untold.py` | Accepted. It asks for less, since a scan leaves the same evidence. Its control still asks for `blackout`. |
| `ClockSteps.U20_*`, `SparseEntryTapTest.K78_*` | Accepted. The assertions are the same, and must now hold. |
| `Incarnations.Open_N1034_*`, replaced by two `N1034_*` | Accepted. The old one asked for a means. The new ones ask that no cursor, id or tap takes one chain for the other. |
| `Commands.H706_*`, now in `ChangeArchive` | Accepted. It asserts the same of old commands, and `ExpiresByAge…` of new ones. |
| `tests/pilot/provider.sh` | Accepted. `--allow-absent` is the rule that it had. |
| `mistyped_instance_counts_as_ready.py` | Stricter. It checks both rules. |
| `Errors.AQuoteMayEndBeforeThePorts` | Accepted. Its old forgery is now allowed by design. `Errors.P17_*` holds that to one error for each end. |
| `dense_copies_never_clean.py` | **Weaker.** With `--entry` it no longer checked that such copies are not accused without one. It now runs both ways. |
| `Accounting.K10_WithoutAnEntryAChangedCopy…` | Accepted. At 5 ms all copies are now unknown, so its victims would have passed for nothing. 7 ms is the first whole period that is vouched for. |

## Tests that nobody had seen fail

| Break | What failed |
|---|---|
| No unwatched time | `Hours.P3_*`, and three of `LongOutage.P3_*` |
| Idle time is unwatched | `P3_TakesNothing…`, `P3_IsNotDiluted…` |
| Strays are discounted twice | `P3_Discounts…` |
| Room for 21 notes | `P33_PastTheLimit…` |
| A wrong member, and no escaping, in metrics | Both tests of `ChainMetrics` |
| Taps always or never given, and no selector under unknown settings | All four of `IncidentTaps` |
