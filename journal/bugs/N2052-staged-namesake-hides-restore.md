# N2052: After a restore, a tenant's read of a chain does not say `lost` if the backup has a removed chain and a staged one of that name.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: every read that reaches back to the restore says `lost`. The staged `web` went live after the backup, and its tenant read findings. After
the restore, `web` gave the tenant the older, removed chain's verdicts, as current and with no `lost`. It showed in 2 of 2 runs on 2904ccd1, and once more while
exploring. Both controls passed.

**Cause.** `was_replaced` (src/gateway/tenant/lost_time.cc) takes the staged chain for the name's next holder, while a tenant's reads pass over staged chains.

**Fix.** `was_replaced` counts a staged chain as the heir only of another staged one.

**Cost.** None.

**Test.** `LostTimes.N2052_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
