# N2625: A webhook that answers 200 and then closes, without saying that it will, gets one incident in 3 s.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: "within 5 s of being saved". A critical incident behind ten changes of settings took 26 to 27 s. 5 of 5 runs. With `Connection: close` it took 0.9 s.

**Cause.** Only read. `Errand::post_each` takes the end of a reused connection for a failure, and `Subscription::take` then waits, though the batch has delivered something.

**What closed it.** A connection that ends after an answer is no failure, so the rest follow at once.

**Test.** `Couriers.N2625_*`. We saw it fail without the fix. The tester's script passes.
