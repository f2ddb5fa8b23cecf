# N2648: An expulsion just after a ledger node has failed is accepted, and costs every group its majority.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** install.md: "The cluster refuses an expulsion that would cost a group its majority", and nodes that are down do not count.
Of three ledger nodes one hung, and another was expelled at once. The expulsion was saved, and `status` then failed.
It showed in 5 of 5 runs, and in 1 of 1 with a killed node and the command; there the cluster came back with that node. After a pause of 4 s it was refused in 6 of 6 tries.

**Cause.** Only read. `not_serving` in `src/control/expulsion_plan.cc` goes by the last heartbeats and reports, as in [N2643](N2643-drain-is-safe-beside-stopped-node.md), and the node that is expelled helps to commit its own expulsion.

**What closed it.** The leader holds an expulsion until each ledger node has been heard again, or counts as down. That takes 0.4 s, or 1.4 s if one has just died.

**Test.** `Expulsion.N2648_*`. We saw it fail without the fix. The tester's script passes.
