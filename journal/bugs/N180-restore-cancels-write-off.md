# N180: After a restore, the next joint restart of the ledger nodes waited for an expelled one, and elected no leader

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A ledger server was expelled after a backup, and the backup was restored on the other four. They elected leaders. When they
next restarted together, no group had a leader 30 s later.

**Cause.** A restored group that lists an expelled ledger node lets it back with a later certificate. So as not to write off a node that might be
back, the repeated expulsion dropped the write-off at once, whether the node came back or not.

**Fix.** The write-off stands until the controller hears from the rebuilt node, which only an admitted one can do. A ledger node that was removed,
and that the backup lists, is now written off in the same way.

**Test.** `tests/bugs/operator/restore_cancels_write_off.py`; `Expulsions.AWriteOffOutlastsARestore` and `Expulsions.AWriteOffEndsWhenTheRebuiltNodeIsBack`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
