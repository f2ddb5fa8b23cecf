# U29: A group serves nothing until an operator acts, if one of its five nodes is gone at a power cut or while two others restart.

Status: limit
Class: CRASH

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** A node that restarts cannot tell whether its disk was rolled back, so [the restart rule](../../src/raft/README.md#the-restart-rule) waits, and so loses no confirmed write. `write-off` ends the wait, as [the manual](../../docs/reference/failures.md#ledgers-and-the-controller) says.

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
