# N6555: At a `tx` point, packets of a sender that keeps its CPU now and then overtake all that a long spell holds.

Status: fixed
Class: HARM

**Found by.** A developer (a model) saw it once. A tester (a model) made it recur, [trying the waits](../trying-the-waits.md).

**How it showed.** `GatesTest.AllPassesAfterAKillThoughNoProcessFollows/3` failed 22 of 1,677 runs, eight at a time on three cores, beside two taggers whose CPUs kept waiting ([N6554](N6554-cpus-freeze-beside-another-tagger.md)). Without those two it passed 620 of 620.
In turns beside them, it failed 2 of 98 runs before the fixes of N6550 and N6552, and 1 of 91 after. No packet was lost.

The first packet to overtake was always between the 71st and the 148th, which is when the queue fills. At least 30 then passed all the held ones.

**Cause.** A bucket keeps only 5 ms of tokens, so a CPU that stalls in a long spell still has its plugs when the spell should be over. The tagger went by the clock, and so did not fill the queue to end that spell.
From 100 ms later it tried the queue with a further plug for each frame. Once the queue was full, it dropped its head for that plug and said so. The tagger took that for a refusal, gave the queue up, and let frames pass it.
The other taggers only supplied the stall. It distrusted the chain, but the test's tagger is dead and could not tell.

**Fix.** A queue is filled whenever it still has something, and one that is overdue is emptied and not tried.

**Test.** `LatePlugsGatesTest.N6555_*` stalls the CPU. Before the fix, at `tx`, packets 65 and later passed 12 to 64.
