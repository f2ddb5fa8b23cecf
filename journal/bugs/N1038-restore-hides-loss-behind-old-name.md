# N1038: a removed namesake hides a restore's loss

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** `web` was removed before a backup. A new `web` showed a tampering, and the backup was restored. `export web` was whole with 0 tampered, and `observe` and `incidents --chain` found nothing, with no note.

**Cause.** The name went back to the old chain. That was retired, so its list got no record of the restore.

**Fix.** While a lost chain has no heir, its name does not find an earlier chain that was retired before the restore. The refusal gives the cause and the earlier chain's id.
A reader of incidents whose cursor began with the earlier chain, by name, is told `lost`.
Saying `lost` of the earlier chain itself was rejected: its list is whole, and its exports would have been INCOMPLETE.

**Test.** `tests/bugs/clients/restore_hides_loss_behind_old_name.py`.

**Cost.** The earlier chain is read by its id, as it was before the restore. A memory from an earlier release has no name, and causes no refusal.
It remains on the page: [N1123](N1123-page-hides-loss-behind-old-name.md).
