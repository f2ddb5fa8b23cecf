# N1124: a lost chain's id is given again if its server joined after the backup

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_reuses_id_of_later_servers_chain.py` passes. What follows is about the design before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** A server joined after the backup, and got a chain. The ledgers' and the gateway's disks were lost. After the restore, another tenant's chain was added before that server returned.
It took the lost chain's id, and none of the lost chain's 200 packets arrived.

**Cause.** The fix of [N1034](N1034-restore-reuses-id-before-tap-is-heard.md) skips ids only for unheard taps that the backup lists.

**Fix.** None was tried. It was found too late for a change to be tested. The tester proposes to skip ids after every restore.

**Test.** `tests/bugs/operator/restore_reuses_id_of_later_servers_chain.py`.
