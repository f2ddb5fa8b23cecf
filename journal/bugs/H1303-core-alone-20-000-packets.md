# H1303: On the core alone: at 20,000 packets/s a chain's first excuse lasts 51 s.

Status: fixed
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

**How it showed.** On the core alone, at 20,000 packets a second, a chain's first excuse lasted 51 s.

**Cause.** Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused. At that rate the packets that pass in the first 33 s overflow the cap.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** About 0.9 MB for each 300,000 names past the cap, and at most 58 MB a hop.

**Test.** `Excuses.H905_H1303_*`.
