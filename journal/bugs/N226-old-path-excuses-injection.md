# N226: long after an idle chain's path changed, injections during a failover read `late_or_injected`

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** A function was removed from an idle chain. 20 s later its verifier was paused, and ten injections got no finding.

**Cause.** A new owner cannot know when the old path closed, unless the checkpoint says that it has. A checkpoint was saved only with a verdict.

**Fix.** An owner saves checkpoints, with or without verdicts, until one says so.

**Test.** `OldPath.ThatClosedLongAgoOnAnIdleChainExcusesNothingUnderANewOwner`.

**Cost.** A few writes for each idle chain after a change of path, and one whenever such a chain moves.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
