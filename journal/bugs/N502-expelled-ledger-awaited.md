# N502: an upgrade, or a restore on empty machines, waited for an expelled ledger node

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** One of five ledger servers had been expelled under 0.3.0. After the upgrade there were no reads or verdicts until `write-off` was run by hand. So it was when a
backup that held an expulsion was restored on four empty machines.

**Cause.** 0.3.0's expulsions name no addresses, and a node looked for expulsions only in its cache.

**Fix.** A ledger node also reads its own replica of group 0, and takes the later version of each expulsion. For one of 0.3.0, it finds the addresses there.
A node with no replica of group 0 learns those of 0.3.0 from nobody, so with more than five ledger nodes a verdict group may still need `write-off` at the upgrade.

**Test.** `Expulsions.AnEarlierReleasesIsWrittenOffUntilItIsAdmitted`, and `restore_on_empty_machines_awaits_expelled.py` in `tests/bugs/operator`.
`upgrade_with_expelled_ledger.py` passes too; it needs a build of 0.3.0, so CI does not run it.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
