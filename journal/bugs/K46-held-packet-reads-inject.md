# K46: A packet that a link holds across a skip of the logs is told as an injection first and a drop second

Status: open

**Found by.** The project's own documents.

**How it showed.** On a machine starved of CPU it read `inject or drop`, or `modify or drop or inject`.

**Cause.** The `modify`: a packet that had been given up as lost was taken, when it came, for the altered form of a later missing one. The
order: after a skip nothing says that the packet was ever sent.

**Fix.** The `modify` is mended. The order is not, and cannot be known from the logs.

A reviewer (a model) played the opposite deed: the link delivers the packet in time, and a copy 20 s later. The two stories differ only in the logs that were skipped, and both read `inject` with `drop` listed.
So putting `drop` first would only move the wrong order to every replay and injection within 30 s of a skip. Only the skipped logs can tell them apart. Reading those later, where the taps still have them, was not tried.

**Test.** `HeldAcrossASkip.Open_K46_IsLikeliestADrop`, and `ReplayedAcrossASkip` for the opposite deed. `PlayedHops.AFunctionsOwnArpIsAnInjectionHoweverLateItLeaves` failed on the `modify`.

**Cost.** None yet.
