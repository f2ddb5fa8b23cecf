# V1107: About 18 s into one tenant's flood its chains are counted, and quiet tenants then stay behind for 13 to 40 s

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. The next two parts are from that report.

**How it shows.** The manual's run ends at 20 s.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**V1107** (B16). It is K85's and N2924's subject, but they know of 3.6 s and 80%. In one run on eight cores the neighbours kept over 99% for 16 s, and none from the 19th second on, when the first counts began.
With `CatchUp::hopeless` turned off (not in the patch), the longest spell was 3.7 to 9.8 s in four runs, against 13.1 to 40.2 in four. So the counts are much of the cause, but not all. The runs were noisy, and the script's 10 s is a narrow margin.
By reading: `CoarseReader::count` runs on the verifier's own thread, and a backlog's tallies share the pulls. Fix: count on side threads, and give tallies a share of each answer.

It is also known as K85, N2924.

**Fix.** In part. A count leaves the verifier's own thread once that is busy, and takes its tenant's turns on the spill threads. And [shed shares](../shedding-shares.md) seldom leave a backlog to count.
By reading, fetches already had a share for each tenant, and each log a turn in each answer, so those are unchanged.
We first put the count on the side threads. There it waited behind the very steps that it replaces, and `Flood.*` failed.

**Left.** `tests/bugs/limits/counted_flood_stops_neighbours.py` passed both of two runs, beside the project's CI. A quiet tenant was behind for 0.5 s in one, with no count, and for 6.2 s in the other, with 13. That is still over 2 s, and is not traced. The two changes were not measured apart.

**Test.** The script has no mark. `Spilled.V1107_*` holds a spilled count equal to a plain one, and passes without the fix too. `Shedding.Open_K85_N2924_*` still fails.
