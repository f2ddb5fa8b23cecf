# N1423: a chain got no more verdicts if its checkpoint's time was uncertain by over a second

Status: fixed
Class: LOSS

**Found by.** A developer (a model), in the simulator: seed 3664325871004553, where messages were late as the new owner placed the clocks. A checkpoint that is 17 minutes old has as much allowance for drift.

**Cause.** No log is recovered more than 1 s ahead of the slowest. The slowest was reckoned less that uncertainty, so even it was too far ahead.

**Fix.** The limit counts from the slowest log's own cursor.

**Test.** `QuietChain.N1423_GoesOnAfterItsVerifierWasDownForHalfAnHour` and `Simulations.N1423_GoOnThoughTheClocksArePlacedBadly`.
