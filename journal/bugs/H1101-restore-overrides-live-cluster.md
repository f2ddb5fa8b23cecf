# H1101: If the set-up folder's token is stale, restore takes a healthy cluster for a dead one, replaces the folder's authority and exits 0.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** backup.md: `restore` "refuses, and changes nothing, if The cluster still works".
- **What happens.** With a stale token in the folder, it exits 0 and replaces the folder's authority and tokens. So it did, once each, with the only gateway down, and with a gateway that has its own `api_certificate`. The running cluster is not touched until the bundles are copied.
- **Cause.** `check_cluster_is_down` (src/cli/recovery_commands.cc) takes every error for a dead cluster.
- **Runs.** 3 of 3. **Fix.** Refuse on a 401 or an unknown certificate, and ask the ledger nodes themselves.

**Test.** `tests/finds/ledger/restore_overrides_live_cluster.py`, which is expected to fail.
