# N345: without `--entry`, `verify` accuses an untouched capture that is mostly one sparse keepalive

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** `tag`'s own output gave 11 to 184 `inject`. `9bb1a7a` has it too. With half keepalives there is a false `reroute` in 17 of 20 runs, and in none on `9bb1a7a`.

**Cause.** With only markers to go by, any copy of a keepalive was taken for the last packet of the next run that a keepalive ends. The first
capture's timeline then ran ahead, and its last packets came after the manifest's end. Later captures could also match a marker in place
of a digest that was not yet indexed. The first guess for the regression, N265's announcement, was wrong: it stayed without that.

**Fix.** `RunEnds` finds each run's end by its count and its time. Where they disagree, it takes the reading that needs the fewest steps and losses over the next
seven runs. A repeated packet matches a marker in no other way. Of 400 random honest chains with keepalives, 113 were accused before, and 1 is now, as it is with an entry (N371).

The tester's three leads:

| Lead | Result |
|---|---|
| A recut first capture with a clock step | Reproduced and fixed. Few markers survive a recut, and the packets between them were dated by a clock that might have stepped. A packet now counts as sent in a silence only if the known packets on both sides say so. |
| Resent TCP | Not reproduced, in some 300 runs with resent segments, with and without ids, cuts and steps. Identical segments are the case above. |
| `normalize` with TSO and unfinished checksums | Not reproduced on honest traffic, in 36 mixes of cuts, new ids and offloads. A harness that left a few checksums unfinished showed N373. |

**Test.** `tests/bugs/captures/same_file_accused_without_entry.py`, the `Keepalives.WithoutAnEntry` tests, and `Unalike.WithoutAnEntryTheClockStepsInARecutCapture`.

**Cost.** Without `--entry`, an injection before the first marker, or near an end whose markers are missing, is of unknown contents, as other changes on the first link are.
