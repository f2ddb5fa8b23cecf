# H1102: A ledger leader that is cut off for a moment erases verdicts after retention forever has exited 0.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** operations.md: "A change that is saved but not yet in full effect exits 1". Promise 5.
- **What happens.** A mistaken short time is taken back within a second, while group 1's leader is cut off from group 0 for 3 s. The command exits 0, and every verdict is then read. About half are erased after that: 32 of 66, 17 of 30 and 23 of 36.
- **Cause.** `LedgerNode::give_orders` trusts settings that are 2.8 s old, and `change_retention` has no audience to wait for. The tick, every 5 s, must fall in that time.
- **Runs.** 3 of 3. **Fix.** Have a longer time wait for every verdict group, as a token's withdrawal does.

**Test.** `tests/finds/ledger/erases_after_retention_forever.py`, which is expected to fail.
