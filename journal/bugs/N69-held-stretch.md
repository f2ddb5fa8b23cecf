# N69: a stretch of packets held for a second reads as `inject`, or as clean

Status: fixed

**Found by.** A tester (a model) saw the injections. The clean case showed while repeating that.

**How it showed.** At 1,000 packets a second, holding the first 1,000 for 1 s gave 556 `inject` beside 556 `drop`.
Holding the second 1,000 gave exit 0.

**Cause.** Held and prompt packets came in turns. The held ones outvoted the prompt, as they should a replay, so those
were placed before they were sent. Where that did not happen, the first held packets were only just overtaken, and the
stall that excused them covered the rest.

**Fix.** A packet of which no copy has been seen is no replay, and needs fewer votes. That alone made both cases clean.
So a packet that is known to be held, in a time that a stall already excuses, is left out of the log, and is a drop.

**Test.** `Accounting.AStretchThatIsHeldIsDroppedAndNothingIsInjected`.

**Cost.** 2 MiB for each capture. The stretch's first 400 ms are not found, since they look like a stall.
