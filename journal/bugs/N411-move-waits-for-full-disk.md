# N411: a tap that moved to a machine with a full disk got no packets

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N356, which caused it.

**How it showed.** The chain stayed on the exit's dead address, and 1,000 of 1,000 packets were lost while the new exit was up.

**Cause.** A move waited for the tap to confirm, and a tap confirms only what it has saved (N290).

**Fix.** A tap's own move waits only until it runs the chain. Every other step, and the release of a VNI or a point, still waits for the save.

**Test.** `tests/bugs/operator/move_waits_for_full_disk.py`.

**Cost.** The old path counts as open until the tap can save. If the tap restarts before then, it lacks the chain until it hears from the cluster.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
