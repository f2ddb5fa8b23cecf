# V111: a chain that is removed while it is counted loses the drops of its last 3 s

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** 29 of 40 drops were told.

**Cause.** A count took the tagger's removal for the end of a path, which is a gap on every hop. That excuses all that entered in the 3.25 s before, though the later taps still watch.

**Fix.** A removal excuses only what enters after it (`CoarseVerifier::end_entries`).

**Cost.** None.

**Test.** `Removal.V111_*`, which told none of 12 without the fix. `tests/bugs/core/removal_in_a_count_hides_deeds.py` told 40 of 40.
