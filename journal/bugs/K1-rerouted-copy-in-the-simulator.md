# K1: One of two identical packets is led round a function at the end of a run, and its block is clean

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** Once in 80,000 simulated seeds (the project's figure).

**Cause.** The same as [F111](F111-rerouted-copy-block-clean.md).

**Fix.** The gate on vouching.

**Test.** `Vouching.TheBlockOfAReroutedCopyIsNotVouchedFor`.

**Cost.** As F111.
