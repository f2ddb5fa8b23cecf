# N1442: a starved run told a drop of which the lab knew nothing

Status: fixed

Class: TEST

**Found by.** A developer (a model), in one starved run.

**Cause.** The lab's: the verdict was right. An injected packet waited for over 3 s in a link's socket. The lab timed such packets from when they were due, and a later injection on that link had made it due only then. See [starved-runs.md](../starved-runs.md).

**Fix.** Every packet is timed from when it reached the stage until it has really left.

**Test.** `Station.N1442_OwnsUpToAnInjectionThatWaitedInItsSocketBehindLaterOnes`.
