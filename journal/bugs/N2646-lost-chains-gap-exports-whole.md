# N2646: The time from a restore until a lost chain is added again has no record, and its export checks as whole.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** export.md: "If the ledger itself may not have had the whole period, the summary ends with `INCOMPLETE`". The requirements give what passes unlogged an `unverifiable` record.
A chain was added after the backup. After the restore its taps ran it unverified, and a link dropped packets. The operator then added it again, as the manual says.
A signed export of the time of the drops was `VALID`, with exit 0 and no verdict, and a read did not say `lost`. It showed in 6 of 6 runs. A chain that was only changed after the backup got `INCOMPLETE` in both runs.

**Cause.** Only read. `untold_loss` ends the lost time at the first start of the new incarnation. A lost chain has no verdicts until it is added again, which may be days later, and its new record does not say that its taps had been running it.

**What closed it.** A chain that is added while its taps run a lost one of its name is marked so. Its lost time then lasts until it was added.

**Test.** `Changeovers.N2646_*`. We saw it fail without the fix. The tester's script passes.
