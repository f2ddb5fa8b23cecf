# N2040: After a restore, removing a chain again stops the packets of the lost chain that has its VNI, while `status` says healthy.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md says that taps "go on forwarding" a chain that was added after the backup, and of a removed one: "Remove it again". The inline chain `web`
was removed after the backup, and `shop` got its VNI. After the restore, `shop` cannot be added while `web` has the VNI. `chain remove web` then stopped its packets at
once, and `status` no longer named it. It could be added only once `web` had closed, so about 3,100 packets were lost in 10 s. It showed in 2 of 2 runs on 2904ccd1, and 1
of 1 on 27175e74. The control passed once on each.

**Cause.** A tap took the record of a removed chain that it had declined, and dropped any inherited chain with its VNI. Group 0 also called the inherited chain superseded by that removal.

**Fix.** A tap passes over such a record, and removing a chain of the backup supersedes no other. The removed chain's verifier does not wait for the logs of a tap that had declined it; our first fix left it closing for two minutes.

**Test.** `Incarnations.N2040_*`. The tester's script passes, with and without `--control`.
