# N167: for 4 s after a miss or a restart, a normalizer could have its changes excused by their last byte

Status: fixed

**Found by.** A developer (a model), from reading.

**How it showed.** In a unit test, an altered packet whose last byte was the first of a packet inside was of unknown contents, and no finding.

**Cause.** It was taken for unseen bytes joined to the start of that packet.

**Fix.** A segment holds no unseen bytes if the packets inside fill its stretch of the stream. A fragment must agree in 8 bytes, as none is cut finer.

**Test.** `Misses.TheyExcuseNoChangeToAPacketThatWasSeen`. We did not run it on the real programs.

**Cost.** None.
