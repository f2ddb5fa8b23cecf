# N2842: The runbook for a lost ledger machine ends in exit 1, and in a cluster that stays degraded.

Status: fixed

Class: CAUTIOUS

**Found by** a tester (a model), at 518afbab.

**How it showed.** The settings list no spare, as in the manual's example. After a power cut one ledger machine is written off and another added.
`node remove ledger-5` exits 1: "not in effect until each of these has heard of it: ledger-5-spare". `status` stays degraded, for a node that the operator never listed.
It showed in 7 of 7 tries. The control, which lists a spare, passed. Removing the spare too mends it.

**Promise.** [The runbook](../../docs/runbooks.md#all-ledger-nodes-lost-power): "Add a new ledger node, and then `node remove` the lost one."

**Cause.** `imply_spares` gives each ledger machine a verifier, and the runbook names only the ledger node. A gateway on that machine is left behind in the same way.
The steps for a breached ledger machine remove none of its nodes, and add no machine in its place.

**Test.** `tests/finds/ledger/lost_ledger_machine_leaves_spare.py`.

**Fix.** The runbooks now remove every node of a lost or breached machine. The tester saw that mend it. Its script followed the old words, and is gone.
