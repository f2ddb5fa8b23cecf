# N343: a restore accuses honest packets if the chain was removed, and added again with another path, since the backup

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** 254 packets inside a slow function read `inject`. `9bb1a7a` has it too.

**Cause.** The taps remember another chain's id, so N294's rollout does not apply, and the path switches at once.

**Fix.** None yet; it was found too late to be tried. The rollout must start from whichever chain of that tenant the taps run under that VNI.

**Test.** `tests/bugs/operator/restore_of_readded_chain_accuses.py`.

**Cost.** None.
