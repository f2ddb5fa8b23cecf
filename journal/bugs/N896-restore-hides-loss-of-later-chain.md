# N896: after a restore, a later chain that is added again reads as if nothing had been lost

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was added after a backup, and a tampering was shown. The backup was restored, and the chain added again. For that period `incidents` and
`observe` said "no match" and "current", and `check-export` said VALID with no INCOMPLETE.

**Cause.** A loss is recorded in a chain's list at its first claim after a restore. The chain that is added again has a new id and a new list, which knew of none.

**Fix.** Taps and gateways now remember a chain's name with its VNI, and group 0 notes both in the lost chain's record. The tenant's next chain of that name is its heir.
The heir's first assignment leaps, so the ledger begins its list with a `verdicts_lost` record, which every kind of read already heeds. If the chain was added again before
any node that remembers was heard, it is treated as restored then. A memory from an earlier release has no name, so the VNI stands in.
Until there is an heir, the gateway itself says `lost` to a read of the tenant's incidents from before the restore.

Two other rules were considered. Marking every chain that is added after a restore needs no memory, but tells every later tenant of a loss for good. Marking the chain that takes over a
forwarded VNI misses chains with no inline tap, and those added again under another VNI.

**Test.** `tests/bugs/clients/restore_hides_loss_of_later_chain.py`, `Recovery.OnlyTheFirstChainWithALostOnesTenantAndNameBeginsWithALeap` and
`Recovery.AChainThatWasAddedAgainBeforeItsLossWasHeardOfLeapsThen`.

**Cost.** A field each in `Tenure` and `ChainRecord`. The record's span begins in 1970, since nothing says when the lost chain was added.
A lost chain that no node remembers has no heir: its taps' and all gateways' disks are gone, or it was removed and another chain has had its VNI.
