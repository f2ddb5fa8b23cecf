# H1119: A retention time that the old ledger refused takes effect, and erases the verdicts, if its nodes are killed just then and come back upgraded.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** operations.md: a command "exits 2 with the cause on an error". Promise 5.
- **What happens.** An old leader refuses a new gateway's `retention 2s` with "the command is unknown". Its nodes are killed and come back upgraded. The time is now 2 s, and the verdicts are erased.
- **Cause.** The command is in the log, and was not yet marked as applied on disk. The new release replays it, and knows it.
- **Runs.** 3 of 3 with a kill at once. With 1, 3 or 8 s before the kill it did not show. **Fix.** Refuse commands of the new edition while `awaits_upgrade`, at replay too.

**Test.** `tests/finds/operators/refused_change_made_by_upgrade.py`, which is expected to fail.
