# N290: a tap with a full disk confirmed settings that it had not saved, and after its restart sent one tenant's packets to another

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** A chain was removed while the edge's disk was full, and its VNI went to another tenant. `status` said
`healthy`. After a restart with the ledgers away, 3,967 of that tenant's 4,001 packets went to the first one's egress.

**Cause.** A tap's sync named the revision that it had in memory, and the controller took that for a confirmation. The write went
on aside, and its failure was only logged. A slow disk and a crash could do the same.

**Fix.** While its disk is behind, a tap also reports the revision that a restart would have, and only that counts as confirmed.
It syncs again as soon as the write ends. The cache is now written through a spare, so a full disk stops only a cache that has
outgrown its blocks. A failed write shows in `status`, and in a tap's `/healthz`.

We weighed holding back the next sync until the write ends. A tap with a full disk would then hear of no expulsion. Deleting a
cache that cannot be replaced would stop the tap's other chains at its next restart.

**Test.** `Rollout.ATapConfirmsOnlyWhatItHasSaved`, `CacheFileTest.EachTryIsToldUntilOneSucceeds` and
`Fixed_N290_full_disk_tap_crosses_tenants`.

**Cost.** A change costs each of its taps one more sync, and each step of a rollout waits for a disk. A cache takes twice the
room, and five calls of `fsync` in place of two. A tap that cannot save holds up the changes that wait for it.

**Since then.** [Inline paths no longer change](../fixed-paths.md), but a VNI can still pass to the same tenant's next chain. `OperatorApi.N1072_*` and `full_disk_tap_crosses_tenants.py` guard this.
