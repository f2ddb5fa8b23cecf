# N2040: After a restore, removing a chain again stops the packets of the lost chain that has its VNI, while `status` says healthy.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md says that taps "go on forwarding" a chain that was added after the backup, and of a removed one: "Remove it again". The inline chain `web`
was removed after the backup, and `shop` got its VNI. After the restore, `shop` cannot be added while `web` has the VNI. `chain remove web` then stopped its packets at
once, and `status` no longer named it. It could be added only once `web` had closed, so about 3,100 packets were lost in 10 s. It showed in 2 of 2 runs on 2904ccd1, and 1
of 1 on 27175e74. The control passed once on each.

**Cause.** Only read. `Changeover::declines` takes a removed chain's record even if the tap had declined that chain, and `keep_inherited` then drops any inherited chain
with its VNI or points. In the kernel the same step dropped another tenant's lost chain, and the removed chain's tenant read 2,651 of that tenant's packets as `tap_blind`
(one run).

**Test.** `tests/finds/operators/removing_again_stops_lost_chain.py`, which is expected to fail.
