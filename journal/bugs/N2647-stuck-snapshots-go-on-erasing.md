# N2647: Ledgers that know that they have gone back in time go on erasing, by a retention time that was withdrawn.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** backup.md: such a cluster "takes no change and saves no more verdicts" until it is restored from its stores, and a retention time that may have been lengthened since "erases nothing until you set it again".
Disk snapshots were taken under a retention of 15 s, which was then made `forever`. The ledgers were started from the snapshots, against the advice of the runbook, and `status` said that they had gone back in time.
After 48 s of that they were restored from the stores, and a verdict that had been shown, and was in the snapshots, was gone. It showed in 5 of 5 runs. The control, which restores the snapshots without starting them, passed once.

**Cause.** Only read. `news_for` hides the retention times from ledger nodes only under `retention_held`, and `LedgerNode::give_orders` does not look at `went_back`. So the ticks of the verdict groups go on erasing, and `retention` is refused meanwhile.

**What closed it.** Ticks carry no retention time once the ledgers know that they have gone back.

**Test.** `tests/bugs/operator/stuck_snapshots_go_on_erasing.py`. We saw it fail without the fix.
