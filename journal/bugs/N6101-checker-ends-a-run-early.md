# N6101: The checker may end a run before a chain's last verdict, and then counts a `packet_count` and a `false_clean`.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in one of 216 runs that tried to reproduce [N5600](N5600-wrong-verdicts-once-in-singles.md).

**How it showed.** 4,483 packets had left a chain's tagger, its blocks held 4,476, and packet 4,481 had been dropped. The last block ended at 48.669 s, and that packet left the tagger at 48.842.
The run stopped reading at 50.95, while the reader had been told since 50.71 that this chain was behind. So no verdict was wrong, and one was not waited for.

**Cause.** The lab knows only that a packet passed the tagger between its sending and its next hop. A source that stalls in between makes that long, so its last packets may be in the block before. They then counted as judged.

**Fix.** A chain is complete only once its blocks hold as many packets as left, or its reader has been current since the last one's verdict was due.

**Test.** `CheckerTest.N6101_*`.
