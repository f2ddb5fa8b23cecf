# N5304: While something else keeps Linux's lock on all interfaces busy, the taps of a server whose ports change fall silent for seconds.

Status: fixed
Class: CAUTIOUS

**Found by.** `bench cloud`, on a machine where other tests made and removed network namespaces. [bench-cloud.md](../bench-cloud.md) has the runs.

**How it shows.** A tagger and an exit lose the race to a new port ([N5303](N5303-a-missed-frame-doubts-the-whole-side.md)). At worst the verifier goes on without them, and their blocks read `no_evidence`. One spell costs up to 1.5% of a run's coverage, and three deeds.

**Cause.** The thread that reads the ring and answers pulls also asks Linux about interfaces, and so waits for the lock that all network namespaces share. One port change makes a series of such calls, and each waits anew.
The taps add to that themselves: each attachment to tcx holds the lock for a grace period, and a port without `clsact` needs three.

**Rule.** A keeper thread asks Linux, and the thread that reads the ring never waits for it as ports change. While the keeper or the audit waits, byte counts that need no lock show how far the logs are complete. [linuxs-lock.md](../linuxs-lock.md) has the options and the runs.

**Not mended.** [N7203](N7203-some-logs-still-wait-for-linuxs-lock.md), and a race that is still lost ([N5303](N5303-a-missed-frame-doubts-the-whole-side.md)).

**Test.** `KeeperTest.N5304_*` plays a holder of the lock. Four tests beside it show that the counts vouch for no frame that passed unseen. `RoomWatchTest.N5304_*` is of an earlier part.
