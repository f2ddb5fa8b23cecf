# N512: `restore` took another cluster's backup that shared one address

Status: fixed

**Found by.** A tester (a model), by reading. A developer (a model) then showed it on the real programs.

**How it showed.** On a ledger machine that was not in the backup, `restore` put an empty store in place. Nothing was destroyed: the old one was kept as `store.before-...`.

**Cause.** Such a machine took a backup for its own cluster's if that had any address that it knew.

**Fix.** It also refuses a backup whose key did not seal the mark in its cache. A machine whose own address is in a backup still takes it, whatever it ran before.
That breaks no promise, and is meant: a cluster that was set up afresh at the old addresses has another key too, and must take its predecessor's backup.
The operator names the backup, and the old store is kept.

**Test.** `tests/bugs/operator/restore_takes_foreign_backup.py`.

**Cost.** None.
