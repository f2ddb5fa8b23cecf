# N1400: an honest function with `nat` and `normalize` was accused of injecting a piece

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in one of some 500 seeded stories whose witness misses packets.

**Cause.** A piece of a connection whose translation was not known was looked for among about a hundred of the packets inside. With many blocked ones, its own was not among those.

**Fix.** If none fits, the search goes on as far as the witness's work allows. A search that runs out excuses the packet, as others do.

**Test.** `SeededStories.N1400_APieceIsFoundAmongManyBlockedPackets`.
