# N89: moving a chain to a tagger that was down stopped its traffic, and the command exited 0

Status: fixed

**Found by.** A tester (a model), on 9bb1a7a. Its figures are not our own runs.

**How it showed.** Every packet was lost from 0.03 s on.

**Cause.** The rollout awaited, and let linger, only taps that receive from another.

**Fix.** An inline tagger joins and leaves like any other tap. One in the kernel forwards nothing, and is as before.

**Test.** `Rollout.TheOldTaggerServesUntilTheNewOneHasConfirmed`.

**Cost.** Such a move takes 0.1 s longer.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
