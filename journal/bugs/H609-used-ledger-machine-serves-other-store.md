# H609: A ledger node whose folder holds another cluster's store joins a young cluster as a healthy replica, and saved verdicts cannot be read once it leads.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 5: "A replica with an old or empty disk catches up before it votes or answers."
- **What happens:** `ledger-1` returns with the other cluster's store, and `status` is healthy. After a change of members it can lead. Reads then give 503, "the verdicts of chain 1 are another tenant's", and the chain is stuck.
- **Cause:** Raft compares only indexes and terms (`Follower::forsake_if_contradicted`, src/raft/follower.cc), and `open_store` (src/setup/founding.cc) only the incarnation. So it needs a young cluster, whose terms match.
- **Runs:** 3 of 3. Three earlier drafts ended as harness errors, since a group had no leader or `status` failed. At a cluster's founding, such a store left every node "recovering" (one run).

**Test.** `tests/finds/operators/used_ledger_machine_serves_other_store.py`, which is expected to fail.
