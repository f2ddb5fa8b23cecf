# N830: `restore` refused a later ledger machine that had no store

Status: fixed

**Found by.** A lead from an earlier run, which a developer (a model) then showed on the real programs.

**How it showed.** A node joined after the backup, and lost its disk with the rest. The manual says to run `restore` on each ledger machine, and that such a node starts empty.
It exited 2 with "no ledger node here has an address that the backup's had". So did a second run there, if the first was killed between its two renames. Nothing was lost.

**Cause.** A machine that the backup does not list counted as a later member only if it had a store.

**Fix.** That condition is gone. The machine must still know one of the backup's addresses, and have no cache of another cluster.

**Test.** `tests/bugs/operator/restore_refuses_emptied_newcomer.py`, in both forms.

**Cost.** A new machine with a mistyped address no longer gets that error, if its bundle names another of the backup's. It is told that it "got no replica, and starts empty".

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
