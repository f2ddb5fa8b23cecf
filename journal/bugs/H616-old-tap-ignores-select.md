# H616: During an upgrade, a chain with `select` is accepted on a server of the old release, whose taps ignore it and show the tenant the other VLANs' connections.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 9, and networks.md: other packets "Pass every tap unchecked and uncounted".
- **What happens:** ledgers and gateway are new, and an edge server is still old. A chain with `select = ["vlan 7"]` is accepted, with `--wait`. Its tenant then reads all 1,201 packets of VLAN 8, with their addresses. `status` is healthy.
  Seen once each beside it: an old verifier calls traffic through a newly listed instance `reroute`, and an old gateway shows a `staged` chain to its tenant.
- **Cause:** `apply_specs` (src/control/apply_specs.cc) does not know the nodes' releases, and old nodes skip the new fields.
- **Runs:** 3 of 3.
- **Fix:** keep each node's edition in its record. Refuse a new setting while one of the chain's taps, its verifier or a gateway is old.

**Test.** `tests/finds/operators/old_tap_ignores_select.py`, which is expected to fail.
