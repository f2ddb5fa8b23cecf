# N1761: after a restore, the audit trail gives its lost entries' numbers to new ones

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** A key was added after a backup, and was entry 1. After a restore of that backup, the next key was entry 1 too. So a reader that polls `/v1/audit?after=`
silently misses as many new changes as the restore lost. The trail has no entry for the restore and no gap, so it also looks whole. `docs/reference/backup.md` says that nothing which a reader saw is given another meaning.

**Cause.** A restore keeps each trail's last number as the backup has it, and adds no entry. Its other numbers leap.

**Fix.** Numbers leap to the restore's stamp, and every trail gets an entry for it.

**Test.** `tests/bugs/operator/restore_reuses_audit_numbers.py`.
