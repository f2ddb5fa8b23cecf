# K53: a tagger whose program the kernel refused tried again without a pause

Status: fixed

**Found by.** The project's own documents.

**How it showed.** On Linux 6.18, every tagger spun in the kernel's checker.

**Cause.** Each chain's settings loaded the program anew, at seconds a time. Yet a chain whose load had failed was never tried again until its settings changed.

**Fix.** The failure is remembered for 30 s. Then it is tried once, for all the chains that wait.

**Test.** `WatcherTest.AProgramThatWasRefusedIsNotTriedAgainAtOnce` and `AProgramThatWasRefusedIsTriedAgainLater` fail on `9bb1a7a`.

**Cost.** After a passing failure, new chains too are unwatched for up to 30 s.
