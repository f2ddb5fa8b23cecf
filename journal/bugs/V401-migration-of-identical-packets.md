# V401: The migration of a guest that gets identical packets is a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** At 20 identical datagrams a second, 27 to 31 of 40 copies had no label.

**Cause.** `ExitCopies` kept one arrival for each name. Runs come whole, so an exit's second packet overwrote its first.

**Fix.** Identical packets are numbered, and each instance takes the oldest that it has not had. In a fast stream a copy takes a later packet's entry, and the extra one comes only as the stream ends, so an unused copy is kept until then. See [the rule](../migrations-copies.md).

**Test.** `Copies.V401_*` and `ExitCopies.V401_*`. `tests/bugs/cloud/migration_of_identical_packets_is_critical.py` passes, and has no mark since those cover it.
