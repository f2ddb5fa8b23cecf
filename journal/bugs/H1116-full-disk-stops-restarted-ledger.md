# H1116: A ledger node that restarts while its disk is full exits, where the last release waited for room.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** failures.md, "A disk is full": "`status` names the node. Make room. Its replicas carry on by themselves."
- **What happens.** It exits 2, and `status` says only that it is down. A supervisor would keep restarting it; that was not run.
- **Runs.** 3 of 3. **207f277 waits, and `status` names the full disk.**

**Cause.** `open_store` read the label from a store that had failed to open.

**Fix.** The store checks its label whenever it opens, so one that is waiting for room is handed on as it is.

**Test.** `RestoreTest.H1116_*`. The tester's script passes, with and without `--control`.
