# N7603: A frame that a kernel tagger keeps for about 2 s, or while its process stands still too, may still read as dropped.

Status: open
Class: WRONG

**Found by.** A developer (a model), by reading what [N7501](N7501-stall-of-held-frames-is-told-too-late.md) and [N7600](N7600-late-stall-accuses-first-link.md) leave. It has not been seen, and has no test.

1. The tagger gives a queue up after 1.5 s, and ends its stall there. A frame that leaves over 400 ms later, and was overtaken, is then overdue on the first link.
2. If no two pulls find the frame waiting, only the program's own note tells of the stall. That has no parked frames. It also begins when a frame last left the queue, so it misses those that came before that one left.

**To mend it.** For the second, date a stall from the last look before its frames came to the queue's `moved_at`. That needs no look meanwhile, and the lease bounds it when nothing has stalled.
For the first, hold the log back as long as the programs wait for the queue, which is 10 s. That should then hold back only that queue's chains.
