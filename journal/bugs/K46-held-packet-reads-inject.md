# K46: A packet that a link holds across a skip of the logs is told as an injection first and a drop second

Status: limit

**Found by.** The project's own documents.

**How it showed.** On a machine starved of CPU it read `inject or drop`, or `modify or drop or inject`. The `modify` is mended.

**Why the order is a limit.** Take a packet that enters a link in a time whose logs are lost, as when a tap's log overruns or the tap restarts.

1. The link holds it for 20 s. That is a drop.
2. The link delivers it at once, and a copy 20 s later. That is an injection.

The two differ in one sighting, which is in the lost log. All that is left of either is one exit with no entry, so whichever kind comes first is wrong for one of them.
The product gives the cautious answer: one finding at the right link that lists both kinds, and no block of the lost time is vouched for. `inject` comes first since every forgery of the next 30 s has the same logs too.
[The manual](../../docs/internals/deciding.md#what-counting-cannot-see) says so. A reviewer (a model) who wrote none of this checked the two histories.

**Test.** `HeldAcrossASkip.IsNoSureInjection` and `ReplayedAcrossASkip.IsLikeliestAnInjectionAndMayBeADrop` play the two.
