# H616: During an upgrade, a chain with `select` is accepted on a server of the old release, whose taps ignore it and show the tenant the other VLANs' connections.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** Taps of the old release ignored a new chain's `select`, and showed its tenant another VLAN.

**Cause.** They skipped the field that they did not know.

**Fix.** An old tap hears of no chain until it is upgraded, and `--wait` names it: [releases do not mix](../releases-do-not-mix.md).

**Cost.** While releases are mixed, a node of the other one counts as down.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*`. The tester's script needs a mixed cluster that is healthy, which there no longer is. With that
expectation taken out, it passed against 207f277.
Its control passed too. Our own test failed with the fix switched off.
