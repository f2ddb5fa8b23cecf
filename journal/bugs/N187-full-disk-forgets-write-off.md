# N187: A ledger node forgot a write-off when its disk had been full, so its groups could wait for the lost node

Status: fixed

**Found by.** Me, in looking for the mistake of [N180](N180-restore-cancels-write-off.md) elsewhere. A tester (a model) found it on the real programs at about the same time.

**How it showed.** One of three replicas was written off. The other two disks filled, and got room again. No leader was elected.

**Cause.** A write-off was kept in the replicas that were open at the time, and a full disk reopens them all.

**Fix.** The process keeps it, until it hears from that member, and gives it to each replica that it opens.

**Test.** `HostTest.AWriteOffOutlastsAFullDisk` and `tests/bugs/operator/full_disks_forget_expelled_ledger.py`.

**Cost.** None.
