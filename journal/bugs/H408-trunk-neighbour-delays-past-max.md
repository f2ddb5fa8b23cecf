# H408: On a shared trunk, one packet between two chains makes a chain with a 3 ms max_delay wait up to 20 ms.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** 114 to 250 packets a minute of a chain with 3 ms took over 6 ms, and up to 19.

**Cause.** A frame of two chains of a trunk was treated as a train, so both chains shared their queues, and the shorter `max_delay`, for a second.

**Fix.** Chains on a trunk never mix. Every frame of such a connection has the same two owners, so those frames have a queue of their own. They wait for the spells of both chains, if both allow the delay. And a frame that would have to wait past its `max_delay` in its CPU's queue ends that spell.

**Cost.** A chain with a prefix that is added to a trunk stops new spells on its tagger for 0.1 s.

**Test.** `TrunkTest.H408_*`.

**Ran.** The tester's script: none took over 6 ms.
