# N507: `restore` refused a later ledger machine once all the founders were replaced

Status: fixed

**Found by.** A lead from reading, which a developer (a model) then showed on the real programs.

**How it showed.** A node that had joined after the backup was refused: "no ledger node here has an address that the backup's had". It kept its newer store.

**Cause.** Such a machine took a backup for its own cluster's only if that had one of the founders.

**Fix.** The `control` setting counts too, and so do the members of group 0 that the node last heard of. It still refuses a backup that has none of all these.

**Test.** `tests/bugs/operator/restore_after_founders_left.py`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
