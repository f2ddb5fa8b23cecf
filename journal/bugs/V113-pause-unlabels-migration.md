# V113: A migration on a busy chain whose verifier pauses for 3 s is a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** Beside 20,000 packets/s, some of 100 copies a second lost their label after each pause.

**Cause.** Arrivals were paired as each log was recovered, in a table that forgot after 65,536 to 131,072 names. After a pause one exit's backlog may be recovered seconds ahead of the other's. That is from reading: the table is gone, and the bug with it.

**Fix.** Each exit's arrivals wait in a queue of their own, and are paired in the order of time as the core gets there. Only time makes them forgotten. See [the rule](../migrations-copies.md).

**Test.** `ExitCopies.V113_*`, and the path `Pause` of `Copies.*`. `tests/bugs/core/pause_unlabels_migration.py` has 0 of 4,200 bare. It takes a minute, and has no mark.
