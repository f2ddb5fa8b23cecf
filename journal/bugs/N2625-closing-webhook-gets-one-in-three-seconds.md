# N2625: A webhook that answers 200 and then closes, without saying that it will, gets one incident in 3 s.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: "within 5 s of being saved". A critical incident behind ten changes of settings took 26 to 27 s. 5 of 5 runs. With `Connection: close` it took 0.9 s.

**Cause.** Only read. `Errand::post_each` takes the end of a reused connection for a failure, and `Subscription::take` then waits, though the batch has delivered something.

**Test.** `tests/finds/clients/closing_webhook_gets_one_in_three_seconds.py`, which is expected to fail.
