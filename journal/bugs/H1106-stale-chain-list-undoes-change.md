# H1106: A gateway that has just been cut off lists a chain's old settings with no warning, and applying that list brings back a withdrawn permission.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** api.md: "Every gateway gives the same answers". Promise 6.
- **What happens.** 2 s after `may_drop` was withdrawn, a gateway that has just been cut off lists it, with no warning. Applying that list gives the permission back.
- **Cause.** `OperatorApi::guarded` serves settings that are up to 5 s old.
- **Runs.** 3 of 3 of the final script. 207f277 has it. **Fix.** Confirm the revision with group 0 before an operator's listing.

**Test.** `tests/finds/ledger/stale_chain_list_undoes_change.py`, which is expected to fail.
