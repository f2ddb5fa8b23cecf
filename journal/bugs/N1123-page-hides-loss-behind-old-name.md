# N1123: on the page, a removed namesake hides a restore's loss

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/clients/page_hides_loss_behind_old_name.py` passes. What follows is about the design before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** `web` was removed before a backup. A new `web` showed a tampering, and the backup was restored. The page's view of `web` said "No tampering in the last hour", with no note.

**Cause.** `web/chain_view.js` finds the chain through `/v1/chains?name=`, which lacks the refusal of [N1038](N1038-restore-hides-loss-behind-old-name.md), and then reads by the earlier chain's id.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/bugs/clients/page_hides_loss_behind_old_name.py`.
