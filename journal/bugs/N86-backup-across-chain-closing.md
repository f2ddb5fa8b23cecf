# N86: A chain that was closed during a backup was restored live, and never got a verdict again

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** 9,000 packets crossed after the restore, with no verdict, and `status` said STUCK.

**Cause.** Group 0's copy had the chain live, and its group's later copy had the mark of a closed list.

**Fix.** A verifier takes the closed mark of a live chain for a lost one, and goes on from the present (`ChainList::open`). Our first fix
reopened the mark only after a restore. Taking that out failed no test, because the wider rule had been added meanwhile, so it is gone.

**Test.** `Restores.ReopenAListThatWasClosedDuringTheBackup`. The tester's script passed four times. In two earlier runs its paused `backup` ended
with no message, before any restore. Both were in an orphaned process group, where Linux hangs up on a stopped process, but we did not record the signal.

**Cost.** Such a list has a `chain_removed` record in its middle, just before the `verdicts_lost` one.
