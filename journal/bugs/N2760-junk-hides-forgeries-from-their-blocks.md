# N2760: Beside a flood of junk, forgeries in a tenant's connection were only counted, and its blocks read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with 10,000 packets of junk a second. All 11 blocks were vouched for. No release had it.

**Cause.** The fix for H901 tells counted packets as strays, and did not touch the blocks that they may belong to.

**Fix.** Every block that is open in their time is doubted. To look up each counted packet's connection would be finer, and was not tried.

**Test.** `Junk.N2760_*`, which was not run without the fix. The tester's script then found no such block.

**Cost.** While a flood is counted, its chain has no clean block. Drops, alterations and reroutes are still told, but a forgery's connection is not named.
