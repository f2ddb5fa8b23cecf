# N880: a renewal during a restore strikes a moved node from its own certificate

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tap had moved since the backup, and its renewal fell due while the ledgers were stopped. The first restored ledger node answered it. The tap was then refused until it got a new bundle, and its
chains had no verdicts. Two of five ledger nodes with old disks did the same.

**Cause.** A renewal left out each node that the answering replica listed on another server. That replica's state was from before the move.

**Fix.** It leaves a node out only if the caller could not take it by registering: the caller's enrolment is no later than the listed one.
That first fix left an earlier release's certificates out ([N922](N922-renewal-drops-node-moved-before-upgrade.md)). The tester's other lead, that a stale cache strips nodes too, was not tried.

**Test.** `tests/bugs/operator/renewal_after_restore_drops_moved_node.py`. Its `--old-disks` form passes too.

**Cost.** None.

**Since then.** [Inline paths no longer change](../fixed-paths.md), and a VNI stays with its tenant. The script, which did one of those, went with that code.
