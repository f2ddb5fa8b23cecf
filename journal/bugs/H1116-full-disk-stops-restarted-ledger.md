# H1116: A ledger node that restarts while its disk is full exits, where the last release waited for room.

Status: open
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** failures.md, "A disk is full": "`status` names the node. Make room. Its replicas carry on by themselves."
- **What happens.** It exits 2, and `status` says only that it is down. A supervisor would keep restarting it; that was not run.
- **Cause.** `open_rocks_store` tolerates a full disk, but `open_store` then fails on `incarnation_of`.
- **Runs.** 3 of 3. **207f277 waits, and `status` names the full disk.** **Fix.** Check the incarnation once the store opens.

**Test.** `tests/finds/ledger/full_disk_stops_restarted_ledger.py`, which is expected to fail.
