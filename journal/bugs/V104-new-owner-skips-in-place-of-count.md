# V104: a new owner that is short of memory may skip the backlog in place of counting it

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** The log said `its backlog is left unverifiable` just after a start, and 17 of 24 drops were told.

**Cause.** A count needs the clocks compared with the last owner's. A chain that was given up between its last feed's start and its next step had not compared them, and skipped.

**Fix.** Giving up compares them first. If it cannot yet, the chain is set aside, and the taps keep its backlog. A new chain that has no log in its mark is not given up for memory until it has.

**Cost.** None known. A chain that has saved nothing at all, and makes no step for 15 s, still skips.

**Test.** `HeavyHarm.V104_*`, which told 234 of 256 drops without the fix. `tests/bugs/core/new_owner_skips_in_place_of_count.py` told 73 of 73.
