# H409: On a shared trunk, a rare packet between two chains makes the tagger hold and reorder a chain that is never to be held.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** 6 to 30 of 7,280 packets of a chain with `carries = "none"` were overtaken, on one CPU.

**Cause.** A frame of two chains of a trunk was treated as a train, so both chains shared their queues, and the shorter `max_delay`, for a second. That second ran out by the clock, while frames were still in the other's queue.

**Fix.** Chains on a trunk never mix. Every frame of such a connection has the same two owners, so those frames have a queue of their own. They wait for the spells of both chains, if both allow the delay. Chains that share trains go on mixing until their frames have left.

**Cost.** None.

**Test.** `TrunkTest.H409_*` and `TrainTest.H409_*`.

**Ran.** The tester's script: 0 of 7,280.
