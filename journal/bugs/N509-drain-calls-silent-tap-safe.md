# N509: after a restore, `node drain` called a cut-off tap safe while it carried a chain

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a hole in N505's fix.

**How it showed.** A chain had moved to other taps after the backup. They were cut off from the ledgers when it was restored. After 8 s their exit was "safe to stop", though it carried every packet.

**Cause.** An unheard tap was given up on, because a new controller could not tell one that had died since the restore from one that had never spoken.

**Fix.** Group 0 records that a node has caught up with the last restore: it has told all, and holds no chain from before it. Until then a tap is safe only if it says that it has no chain.

**Test.** `tests/bugs/operator/drain_calls_silent_tap_safe.py`.

**Cost.** A field in a node's record and one in its report, and a write for each node after a restore. A tap that has been dead ever since the restore is never called safe. It can still be removed.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
