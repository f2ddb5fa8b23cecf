# K15: After an unreadable mark, one record has a block number above 2^52, out of the pool's order

Status: open

**Found by.** The project's own documents.

**How it showed.** `UnreadableState` has to leave out the audit's complaint.

**Cause.** Without the mark, the pool's next number is unknown, and no name may be used twice.

**Fix.** Not tried, for lack of time. The ledger has the flow's last verdict, and could give its number with the claim.

**Test.** `UnreadableMark.Open_K15_LeavesThePoolInBlockOrder`.

**Cost.** None yet.
