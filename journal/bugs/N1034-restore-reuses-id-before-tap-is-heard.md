# N1034: Two restores without the set-up folder can give a chain id again, at odds of n in 4 million for n ids.

Status: fixed
Class: WRONG

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_reuses_id_before_tap_is_heard.py` and `Incarnations.GiveNoIdOrVersionTwiceFromOneBackupWhateverTheClockSays` pass. What follows is about the design before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** The ledgers' and the gateway's disks were lost, and a backup was restored while the edge server was off. A chain that was then added took a lost chain's id.
A cursor that had been `tampered` was now `clean`, with no `lost`. If the new chain was another tenant's, the lost chain's packets stopped.

**Cause.** Ids went on from the highest that any node had told of. When the taps returned, their memory of that id was taken to be of the new chain.

**Fix.** While any tap has not caught up with a restore, the first new chain skips 1,000 ids. They are kept as lost, so a late tap finds its chain's id unused, and the loss is told as in N896.
Waiting for every tap was rejected, since one dead server would stop all new chains. Ids index an array, so they cannot leap to the time as other names do.

**Test.** `tests/bugs/operator/restore_reuses_id_before_tap_is_heard.py`, also with `--other`.

**Cost.** Up to 1,000 empty records after a restore, even when no id was in doubt. They count against the limit of chains ever added.
An id can still be given again if absent taps alone know of more than 1,000 later ids. That takes so many chains since the backup, or a second such loss of disks after an earlier skip, with the same backup.
It remains for a server that joined after the backup: [N1124](N1124-restore-reuses-id-of-later-servers-chain.md).

**Reopened.** This entry was "a lost chain's id is given again before its taps are heard", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Two restores without the set-up folder can give a chain id again, at odds of n in 4 million for n ids.

**Still open.** `Incarnations.Open_N1034_*` shows it with two chosen draws. Two restores of one backup with no folder share nothing but the clock, and an incarnation may give out millions of ids, so 32 bits cannot keep them apart by time. A fix needs wider ids, or cursors that carry the incarnation. Neither was built.

**It is no limit.** A second model agrees that 32 bits cannot keep the two apart. But each restore already has a stamp in microseconds, and a cursor that carried it would be refused by the other incarnation.
That changes a format, which is a cost and no proof. With a clock that went back, 64 random bits would do as well.

**What closed it.** Ids stay 32 bits and may still repeat, but a chain is now known by its id and the stamp of the restore after which it was added. Its cursors and its incidents' ids have both, as `ID-STAMP.SEQUENCE`, and another chain with that id refuses them.
A tap declines a chain with the id of one that it has inherited and another stamp, and keeps forwarding its own. The plan was to use `added_at`, but that would have changed the cursors which 0.6.0 has given out. Chains that it added have no stamp, and so differ from all that have one.
A bare `chain_id` is still only a number.

**Test.** `FeedCursors.N1034_*` and `Incarnations.N1034_*`. They replace the open test, which asked that the numbers never repeat. They need the new field, so we did not see them fail without the fix.
