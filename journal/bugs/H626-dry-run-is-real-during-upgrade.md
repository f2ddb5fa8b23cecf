# H626: While only the first ledger machine and its gateway are upgraded, `chain apply --dry-run` really makes the change and says that nothing was done.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** trying-a-chain.md: "The cluster refuses what it would really refuse, and changes nothing."
- **What happens:** `packaging/fleet.toml` has a gateway on the first ledger machine, so after that machine's restart a new gateway talks to an old leader. `chain apply --dry-run` of another egress prints "(a dry run: nothing was done)". All 901 later packets went to that egress.
- **Cause:** the old leader skips the unknown field `dry_run`. `kFormat` is as before, and `OperatorApi::submit` (src/gateway/operator/api.cc) does not look at the cluster's edition. By the code, `staged`, `select` and `wait` are dropped in the same way.
- **Runs:** 3 of 3.
- **Fix:** a gateway answers changes with 503 until the settings that it has heard carry its own edition.

**Test.** `tests/finds/operators/dry_run_is_real_during_upgrade.py`, which is expected to fail.
