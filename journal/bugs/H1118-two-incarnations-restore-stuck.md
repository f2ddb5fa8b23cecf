# H1118: A restore in a new folder, from a backup and a later incarnation's store, can found a cluster that is stuck at once.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** backup.md: run `restore` "in a new folder if that is lost"; "Each group goes on from its newest copy".
- **What happens.** It exits 0, and every read gets 503, "the ledger has gone back in time".
- **Runs.** 3 of 3.

**Cause.** New chain ids were drawn from group 0 alone.

**Fix.** They begin past the greatest id in any group's rows or log.

**Test.** `RestoreTest.H1118_*`. The tester's script passes, with and without `--control`.
