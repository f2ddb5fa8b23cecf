# N357: a restore lost a removed chain's verdicts untold, and an export vouched for the rest

Status: fixed

**Found by.** A tester (a model), on this round's fixes.

**How it showed.** A verdict group went back further than group 0, to before a chain's removal. 8 of 9 shown verdicts were gone, a tampered one among them. Reads
said nothing, and `check-export` said `VALID` with no note.

**Cause.** Only a verifier's claim records a loss, and a retired chain has no verifier.

**Fix.** Group 0 notes where a chain's list ends as it retires the chain. A read of verdicts that finds a shorter list says `lost`, and so does an export.

| Also weighed | Why not |
|---|---|
| Give retired chains a verifier again | Their names and VNIs may be taken, and every chain ever removed would get a false record of loss. |
| Look for the list's closing record | Only a chain whose taps did not answer has one. |

Such a list has no `verdicts_lost` record and no incident, and the list of flows does not say `lost`. Streams and incidents did not either (N412). A chain that an earlier release retired has no noted end.

**Test.** `tests/bugs/operator/restore_hides_loss_of_removed_chain.py`, with and without `--snapshots`.

**Cost.** A few bytes for each removed chain. Every period of such a list reads `lost`, even one that was kept.
