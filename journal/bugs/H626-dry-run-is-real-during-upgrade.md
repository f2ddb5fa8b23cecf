# H626: While only the first ledger machine and its gateway are upgraded, `chain apply --dry-run` really makes the change and says that nothing was done.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** With a new gateway and an old leader, `chain apply --dry-run` moved a chain's egress.

**Cause.** The old leader skipped the field that it did not know.

**Fix.** Nodes of different editions refuse each other's connections: [releases do not mix](../releases-do-not-mix.md).

**Cost.** While releases are mixed, a node of the other one counts as down.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
