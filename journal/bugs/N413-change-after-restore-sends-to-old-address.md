# N413: a change after a restore sent the chain to a tap's former machine

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N356.

**How it showed.** The exit had moved since the backup, and was not yet heard. The operator repeated a change, and 1,102 to 1,380 of 3,600 packets were lost.

**Cause.** The change took the exit's address from the backup. No new address waited if other settings were waiting already, though that exception was meant for a tap's registration.

**Fix.** Only a registration has the exception. The operator's change waits until the moved tap is heard.

**Test.** `Paths.AChangeAfterARestoreWaitsForATapThatHasMovedButAMoveDoesNot` and `tests/bugs/operator/change_after_restore_sends_to_old_address.py`.

**Cost.** Such a change takes effect later, unless it takes that tap out or changes the VNI.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
