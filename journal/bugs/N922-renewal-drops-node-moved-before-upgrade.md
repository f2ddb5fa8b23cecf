# N922: a renewal during a restore locks out a node that moved under an earlier release

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A backup and a move were made under 0.3.0. After the upgrade that backup was restored while the moved tap's renewal was due, and the tap saved a certificate that named no node.

**Cause.** [N880](N880-renewal-drops-moved-node.md)'s fix goes by enrolments, which an earlier release's certificates do not order.

**Fix.** Such a certificate loses a node only if the replica knows a leader, and the node has registered elsewhere since the last restore. Otherwise a later renewal decides.
To refuse the renewal instead could have let an innocent server expire, if the node never registered again.

**Test.** `tests/bugs/operator/renewal_drops_node_moved_before_upgrade.py`. It needs a build of 0.3.0, so CI does not run it.

**Cost.** A machine that a node left under an earlier release may keep that name in its certificate for longer. Its registration is checked as before.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
