# V402: A busy guest's migration is a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

It is [V106](V106-busy-migration-reads-critical.md), shown with TCP at 300 Mbit/s over a Linux bridge, and has that cause and fix.

**Test.** `Copies.V102_V106_*`. In `tests/bugs/cloud/migration_of_a_busy_guest_is_critical.py`, which has no mark, all 78,352 copies now have the label. We did not run it again on OVN.
