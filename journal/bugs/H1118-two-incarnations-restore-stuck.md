# H1118: A restore in a new folder, from a backup and a later incarnation's store, can found a cluster that is stuck at once.

Status: open
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** backup.md: run `restore` "in a new folder if that is lost"; "Each group goes on from its newest copy".
- **What happens.** It exits 0, and every read gets 503, "the ledger has gone back in time".
- **Cause.** `plan_restore` draws `first_chain` without looking at the verdict groups' chain ids. By the code it is too low half of the time; the script draws until it is.
- **Runs.** 3 of 3. **Fix.** Take the greatest id in `write_verdict_groups`, as it does the stamp.

**Test.** `tests/finds/ledger/two_incarnations_restore_stuck.py`, which is expected to fail.
