# H627: While only the first ledger machine and its gateway are upgraded, a tenant who asks for the last hour is told, as current, that there were no drops.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** With a new gateway and old ledgers, `since=1h` found no drop, and said that it was current.

**Cause.** A message had changed its meaning under the same field numbers.

**Fix.** Nodes of different editions refuse each other's connections: [releases do not mix](../releases-do-not-mix.md).

**Cost.** While releases are mixed, a node of the other one counts as down.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*`. The tester's script passed on the real programs.
Its control passed too, once it upgraded every node. Our own test failed with the fix switched off.
