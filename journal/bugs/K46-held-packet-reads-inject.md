# K46: A packet that a link holds across a skip of the logs is told as an injection first and a drop second

Status: open

**Found by.** The project's own documents.

**How it showed.** On a machine starved of CPU it read `inject or drop`, or `modify or drop or inject`.

**Cause.** The `modify`: a packet that had been given up as lost was taken, when it came, for the altered form of a later missing one. The
order: after a skip nothing says that the packet was ever sent.

**Fix.** The `modify` is mended. The order is not, and cannot be known from the logs.

**Test.** `HeldAcrossASkip.Open_K46_IsLikeliestADrop`. `PlayedHops.AFunctionsOwnArpIsAnInjectionHoweverLateItLeaves` failed on the `modify`.

**Cost.** None yet.
