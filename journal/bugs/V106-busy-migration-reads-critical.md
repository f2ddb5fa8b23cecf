# V106: A migration with over 8,192 copies raises a critical `tampering` incident.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** Of 24,000 copies in 3 s, 174 to 652 had no `switched` label. At 300 Mbit/s of TCP it was 1,500 to 4,000 ([V402](V402-busy-guests-migration-is-critical.md)).

**Cause.** The label was given to a finding, after the core had counted a flood. A counted finding has no digest, so it took any copies of its time, and the named findings of that time then lacked theirs.

**Fix.** The core asks about each extra packet by its digest, before it counts any flood, and floods are counted apart by label. See [the rule](../migrations-copies.md).

**Cost.** None that we measured. A chain with no extra packet now only queues its exits' arrivals, where it used to hash each.

**Test.** `Copies.V102_V106_*`, on six paths of the verifier. `tests/bugs/core/busy_migration_reads_critical.py` has 0 of 24,000 bare. It has no mark, since the simulated test covers it.
