# H1119: A retention time that the old ledger refused takes effect, and erases the verdicts, if its nodes are killed just then and come back upgraded.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** An old leader refused a new gateway's `retention 2s`. Its nodes were killed and upgraded, and the replay applied it.

**Cause.** The command was in the log, and only the new release knew it. Raising the edition would have done the same to every refused change of a chain, since
the rules were checked only for commands of exactly the present edition.

**Fix.** No command enters another edition's log: [releases do not mix](../releases-do-not-mix.md). A replay holds each command to the refusals of its own
edition.

**Cost.** While releases are mixed, a node of the other one counts as down. A log that 207f277 and 27175e74 have already mixed is not repaired.

**Test.** `NetRuntimeTest.H626_H627_H615_H616_H1117_*` and `Commands.H1119_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
