# N5304: While something else keeps Linux's lock on all interfaces busy, the taps of a server whose ports change fall silent for seconds.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud`, on a machine where other tests made and removed network namespaces. [bench-cloud.md](../bench-cloud.md) has the runs.

**How it shows.** A tagger and an exit lose the race to a new port ([N5303](N5303-a-missed-frame-doubts-the-whole-side.md)). At worst the verifier goes on without them, and their blocks read `no_evidence`. One spell costs up to 1.5% of a run's coverage, and three deeds.

**Cause.** The thread that reads the ring and answers pulls also asks Linux about interfaces, and so waits for the lock that all network namespaces share. One port change makes a series of such calls, and each waits anew.
The taps add to that themselves: each attachment to tcx holds the lock for a grace period, and a port without `clsact` needs three.

**Mended.** Of 224 samples of that thread's waits, 123 were in the tagger's lists of all interfaces. `RoomWatch` now makes those on another thread. The tagger also asked about each of its own devices at any interface's news, and now does only if the news names one.

**What is left.** By reading, an exit still makes about 11 calls before its program runs, and a tap about 25 for each birth. The audit's thread makes two for each hook in each round, and no log is complete beyond the audit. So another thread for attaching would not be enough.

**Until then.** Give ports `clsact` as they are made. A filter waits for no grace period.

**Plan.** Attach on another thread, and read the links' counts without that lock.

**Test.** `RoomWatchTest.N5304_*` for the mended part. None but `bench cloud` for the rest.
