# F82: in a time namespace a kernel tap accuses an honest path, or tells nothing

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** With the tagger's clock 5 s ahead, untouched packets read as tampered.

**Cause.** Programs read the machine's monotonic clock, and the process took that for its own.

**Fix.** The process reads its offset from `/proc/self/timens_offsets`, and the programs add it to every time. So the gates and the holder needed no change.

**Test.** `WatcherTest.GivesTimesOnItsOwnClockInATimeNamespace`.

**Cost.** One more map look-up for each frame at a tagger.
