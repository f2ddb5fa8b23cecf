# V1107: About 18 s into one tenant's flood its chains are counted, and quiet tenants then stay behind for 13 to 40 s

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** The manual's run ends at 20 s.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**V1107** (B16). It is K85's and N2924's subject, but they know of 3.6 s and 80%. In one run on eight cores the neighbours kept over 99% for 16 s, and none from the 19th second on, when the first counts began.
With `CatchUp::hopeless` turned off (not in the patch), the longest spell was 3.7 to 9.8 s in four runs, against 13.1 to 40.2 in four. So the counts are much of the cause, but not all. The runs were noisy, and the script's 10 s is a narrow margin.
By reading: `CoarseReader::count` runs on the verifier's own thread, and a backlog's tallies share the pulls. Fix: count on side threads, and give tallies a share of each answer.

It is also known as K85, N2924.

**Test.** None in this repository fails for it yet.
