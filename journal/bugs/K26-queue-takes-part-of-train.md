# K26: if an inline tap's outgoing queue takes only part of a train, the rest reads as the link's `drop`

Status: not a bug

**Found by.** The project's own documents.

**How it showed.** A `tbf` queue with room for three of a train's 40 datagrams dropped the others, and the send succeeded.

**Cause.** The queue cuts the train up, and reports success if it took any piece. A queue that drops later, as CoDel does, reports nothing at all.

**Fix.** None. Sending no trains would cure the first case alone, at several times the CPU. The queue's drop count does not say whose packets they were, so it
would be an excuse that any other sender could buy. The finding is not false: the packets were lost inside the chain, at that hop.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 4: "A packet lost inside the chain ... is a `drop` whatever the motive." The queue
is the link's, and no part of ChainWitness: the tap had handed the packets over, and would have had no word of the loss from a switch's queue either. A tap in the
kernel reads the same loss as a drop. That a whole refused send is excused is more than the promise asks.

**Test.** `UdpTrouble.ATrainThatTheLinksQueueTakesPartOfIsNoLossOfTheSenders` records what Linux does.

**Cost.** None.
