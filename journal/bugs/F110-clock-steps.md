# F110: After a tagger's clock steps forward and back, a chain's `latest.tampering` stayed in the future

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** After a step of more than a certificate's life, fresh bundles were refused as expired, or clients refused the
gateway for hours. A step forward and back also left `latest.tampering` in the future.

**Cause.** The certificate clock follows a step back only slowly, so a certificate from the corrected clock looked old. A gateway
looked at its own certificate only every few hours. `latest` was the greatest time of any incident, not the time of the last one.

**Fix.** A certificate that is within its life by the local wall clock has not expired, whatever the certificate clock says. That
can only admit more, so still no step refuses anybody. Letting the certificate clock jump back would have let one wrong clock
revive every expired certificate. A gateway now looks every 5 to 10 s.

When a chain's newest block ends over a minute before one of its `latest` times, that time comes down to the block's end: the incident was no later than that. Searches
use `latest` as a bound, to pass over chains, so the head also keeps the greatest time that it has given up. A chain that stays idle after the step keeps the future time until its next block.

**Test.** `Trust.ANewCertificateCountsAfterTheClocksAreSetBack` and `tests/bugs/operator/gateway_renews_promptly.py`. Both of the
tester's scripts pass. `ClockSteps.TheLatestTamperingIsNotInTheFutureOnceTheClockIsBack`.

**Cost.** A node whose wall clock is set back by days accepts certificates that were valid then.
