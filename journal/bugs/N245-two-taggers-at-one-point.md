# N245: moving a kernel chain to another tagger, or taking a point away from one, reordered packets

Status: fixed

**Found by.** A tester (a model), who saw it twice while moving a chain between two nodes on one point. The developer (a model) found the two causes by reading.

**How it showed.** A few packets of a connection were out of order. With both gates shut, as in the second test below, packets were also lost.

**Cause.** A tagger stopped matching a chain's frames at once, so later ones passed those that it still held. And while two taggers shared a hook, the first took the second's returning frames for new ones. It
logged them again and held them, and their own tagger then did not know them.

**Fix.** A tagger lets a chain's held frames go before it gives a point up. A frame on its way back bears a pass until its own tagger has it, and any other tagger lets it by.
Two gates in a row then keep the order as one does. The pass was at first a `tc_index`, which caused [N340](N340-tc-class-passes-the-tagger.md).

**Test.** `GatesTest.NoPacketPassesTheHeldOnesOfAChainThatIsTakenAway` and `TwoTaggersAtOnePointKeepTheOrderAndLogEachPacketOnce` failed before. The tester's own case was not run again.

**Cost.** Such a change makes the node's data thread wait for the spell to end, usually under 3 ms, and the chain holds nothing for 0.1 s. If the frames have not left 0.1 s after `max_delay`, they are dropped and counted.
