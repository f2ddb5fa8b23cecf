# H1117: While one gateway is still of the last release, its share of the destinations gets no incident, and push list says ok.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** With one gateway of two still old, about half of the destinations got no incident.

**Cause.** Destinations were shared among all gateways with a heartbeat.

**Fix.** An old gateway has no heartbeat: [releases do not mix](../releases-do-not-mix.md).

**Cost.** While releases are mixed, a node of the other one counts as down.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*`. The tester's script needs a mixed cluster that is healthy, which there no longer is. With that
expectation taken out, it passed against 207f277.
Its control passed too. Our own test failed with the fix switched off.
