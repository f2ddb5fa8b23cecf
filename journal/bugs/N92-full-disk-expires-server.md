# N92: A running server with a full disk let its certificate expire

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** With a life of 30 s, verdicts stopped, and did not resume when there was room again.

**Cause.** A renewal was used only once its file was written, and a new file needs room.

**Fix.** A node keeps a spare file beside its certificate. A renewal overwrites the spare in place, and the two swap names.
Keeping the renewal in memory alone would have lost it at the next restart.

**Test.** `Spare.TwoFilesTakeTurnsSoThatNoRoomIsNeededAndNoOldSecretStays`. The tester's script passes on a full tmpfs.

**Cost.** One more small file for each node. A file system that copies on write needs room even for this, and so does a node that
first starts on a full disk.
