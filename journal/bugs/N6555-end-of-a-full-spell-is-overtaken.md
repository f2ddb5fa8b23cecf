# N6555: At a `tx` point, packets of a sender that keeps its CPU now and then overtake all that a long spell holds.

Status: open
Class: HARM

**Found by.** A developer (a model) saw it once. A tester (a model) made it recur, [trying the waits](../trying-the-waits.md).

**How it showed.** `GatesTest.AllPassesAfterAKillThoughNoProcessFollows/3` failed 22 of 1,677 runs, eight at a time on three cores, beside two taggers whose CPUs kept waiting ([N6554](N6554-cpus-freeze-beside-another-tagger.md)). Without those two it passed 620 of 620.
In turns beside them, it failed 2 of 98 runs before the fixes of N6550 and N6552, and 1 of 91 after. No packet was lost.

**Cause.** Not traced. The first packet to overtake was always between the 71st and the 148th, which is when the queue fills and its spell of 258 ms is ended. At least 30 then passed all the held ones. The test's other points were not tried.

**Test.** That one, which is unchanged, and so may fail by chance where other taggers share its CPUs.
