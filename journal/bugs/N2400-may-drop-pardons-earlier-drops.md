# N2400: Giving a function `may_drop` pardons its last 3 s of forbidden drops, and their blocks show no doubt of contents.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, built with 0a58fc14's change just before its last rebase.

**How it showed.** chains.md says "Each log is judged by the settings of its time", and gives `may_drop` "No gap". A function drops 50 packets, from 3 to 0.5 s before it gets `may_drop`.
None gets a finding, and no block is of unknown contents (3 runs of 3). If the other function gets the permission, all 50 are told (2 runs of 2).
It is a regression: before the fixes they were untold too, but read `settings_changed` (1 run).

**Cause.** `Core::set_rules` applies also to what the function still holds, and a dropped packet counts as held for 3 s.

**Fix.** The core is told the times in which the function might not drop, and it owes each packet that entered then. So a withdrawal pardons no later drop either. Copies from both sides of a change are of unknown contents. See [judging-by-time-of-entry.md](../judging-by-time-of-entry.md).

**Test.** `AChange.N2400_*`. It failed without the fix. The tester's script passed on the real programs with the fix.
