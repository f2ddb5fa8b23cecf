# N2580: A shaper that empties at the wrong moment makes a kernel tap say that frames get past it.

Status: fixed
Class: CAUTIOUS

**Found by.** CI, where `HonestAuditTest.NoTimeIsUnwatched` failed once behind a `tbf`, in the sanitizers' build. A developer (a model) traced it.

**How it showed.** Honest time was unwatched, and the tap was unhealthy.

**Cause.** The audit writes off frames that were seen and never delivered, once their queue is empty. It read the link's counter first and the queue afterwards. Frames that left the queue in between
were in neither, so they were written off, and the next sample found them as a surplus. The opening balance, and that of a tap device that gets a filter, had the same mistake.

**Fix.** A queue's length goes only with a count that was read after it. The queue must also be empty at both ends of the deficit, since a frame may be between it and the counter at one.

**Cost.** Up to three more questions to Linux for each deficit. Behind a busy shaper, a loss is written off up to 0.5 s later.

**Test.** `BalanceTest.N2580_*`. They were not run without the fix, whose interface they need.

**Ran.** Load alone did not repeat it in 200 runs, nor did stopping the process at random in 120. With each request for the queues' lengths delayed by up to 0.3 s, the test failed in 4 runs of 150 before the fix,
and in none of 150 after. We had first suspected the frames that `tbf` cuts.
