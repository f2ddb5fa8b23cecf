# K44: with `nat`, a later watcher's misses put a finding on the wrong block

Status: fixed

**Found by.** A developer (a model), in the simulator: 4 runs of 12. No command was recorded.

**How it showed.** A finding fell on the wrong block, or a replay was not told.

**Cause.** Not traced. We rebuilt the case after this round's changes to ties, to sums and to the audit, and cannot say which of them ended it.

**Fix.** None of its own. With the watchers after the NAT missing 0.1% or 1%, and 0.2% tampered, 48 of 48 runs have no wrong verdict. Misses at the
NAT's own witness are K35.

**Test.** `Translating.ALaterWatchersMissesMisplaceNoFinding`. We did not see it fail on the old code.

**Cost.** None.

**Review.** A reviewer (a model) put this test into `9bb1a7a`, with that commit's audit and a rig that misses packets only behind the NAT. All four of
its cases fail there, and pass now. So the bug was reproduced and is gone, though nobody knows which change ended it, or how much of it was the old
audit's.
