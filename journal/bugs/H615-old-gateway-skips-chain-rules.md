# H615: During an upgrade, a gateway of the old release gets changes past all the rules for chains, so another tenant can be given a running chain's interfaces and blind it.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "A plain point takes every frame, so no other chain can have that interface and direction on that tap", and "A path with an inline tap never changes."
- **What happens:** the ledgers are new and the gateway old, as step 5 orders. Another tenant is given a running chain's points, which either release alone refuses. After the upgrade neither chain's verdicts count any of 1,201 packets; `status` is degraded.
  Seen once beside it: an inline chain was moved at once to an exit that was down, and its packets stopped.
- **Cause:** `apply_specs` skips `admit_chains` if the command's edition is old. That is meant for old log entries, but the gateway stamps the edition.
- **Runs:** 3 of 3.
- **Fix:** `LedgerRole::take_command` stamps its own edition, or refuses the command.

**Test.** `tests/finds/operators/old_gateway_skips_chain_rules.py`, which is expected to fail.
