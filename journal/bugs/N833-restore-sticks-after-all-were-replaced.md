# N833: a restore never finished if all of group 0 had been replaced since the backup

Status: fixed

**Found by.** A developer (a model), on the real programs, in testing [N831](N831-restore-does-not-look-for-running-members.md).

**How it showed.** Three ledger nodes were drained after a backup. All six machines were then stopped, restored and started, as the manual says. Every group had a leader, but no node ever reached the cluster,
and `status` failed. Nothing was lost. It worked if the first three had lost their disks.

**Cause.** A ledger node asked only the members in its cache who leads group 0. None of them had a replica any more. So the leader could not submit what the nodes remembered, and no node takes news before that.

**Fix.** Until it has news, a ledger node asks itself too.

**Test.** `tests/bugs/operator/restore_after_all_were_replaced_sticks.py`.

**Cost.** This wait also kept some unwanted restores from taking effect ([N785](N785-whole-old-list-beats-running-majority.md)). It did so only where the caches listed the later members, and there N831's fix refuses the command.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
