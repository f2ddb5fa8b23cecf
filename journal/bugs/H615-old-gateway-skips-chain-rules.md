# H615: During an upgrade, a gateway of the old release gets changes past all the rules for chains, so another tenant can be given a running chain's interfaces and blind it.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** Through an old gateway, another tenant was given a running chain's points.

**Cause.** The gateway stamped its edition on the command, and the rules for chains were skipped for an old edition, as in a replay.

**Fix.** An old gateway cannot reach a new ledger node: [releases do not mix](../releases-do-not-mix.md).

**Cost.** While releases are mixed, a node of the other one counts as down.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*`. The tester's script needs a mixed cluster that is healthy, which there no longer is. With that
expectation taken out, it passed against 207f277.
Its control passed too, once it upgraded every node. Our own test failed with the fix switched off.
