# H506: After a restore, the hourly counts of a chain that was added again read all clean, with no word that its findings were lost.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md, "What readers see": "every other read whose period reaches back to the restore says `lost` too: of incidents, of a removed chain, and from the start of a chain that was added later."
- **What happens.** A chain that was added after the backup shows modified packets in its hour. After the restore it is added again. `/verdicts?since=2h` says `lost`. `/hours?since=2h` does not, and has no gap for it, and `chainwitness hours` prints "1106 packets: 1106 clean ... current".
- **Cause.** `TenantApi::list_hours` in src/gateway/tenant/api_hours.cc never calls `untold_loss`.
- **Runs.** 3 of 3. The control passes. 207f277 has no hours.
- **Fix.** Give the answer `lost` by the same rule as verdicts, and have the command say so.

**Fix.** `/hours` says `lost` if its first hour is that of a restore or an earlier one. That is the rule of incidents, and not that of verdicts, since hours
outlive the record of a loss. The answer also lacked `replaced_by`, and now has it.

**Cost.** One more read of the ledger for each page.

**Test.** `Hours.H506_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
