# U22: After a restore, the verdicts_lost record of a chain that had no verdict begins in 1970.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a restore, the `verdicts_lost` record of a chain that had no verdict begins in 1970.

**Cause.** The record began at the time of the chain's last verdict, which was 0.

**Fix.** A ledger node adds to each claim the time at which the chain was added, and the record begins there if there is no verdict. Stored claims have none, so they replay as before.

**Cost.** About 14 bytes for each claim.

**Test.** `Restores.U22_*`. There was no script.
