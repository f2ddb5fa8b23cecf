# F110: After a tagger's clock steps forward and back, a chain's `latest.tampering` stays in the future

Status: open

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** After a step of more than a certificate's life, fresh bundles were refused as expired, or clients refused the
gateway for hours. Those two are mended. A step forward and back also left `latest.tampering` in the future, and that is left.

**Cause.** The certificate clock follows a step back only slowly, so a certificate from the corrected clock looked old. A gateway
looked at its own certificate only every few hours. `latest` is the greatest time of any incident, not the time of the last one.

**Fix.** A certificate that is within its life by the local wall clock has not expired, whatever the certificate clock says. That
can only admit more, so still no step refuses anybody. Letting the certificate clock jump back would have let one wrong clock
revive every expired certificate. A gateway now looks every 5 to 10 s.

`latest` is unchanged. Searches use it as a bound, to pass over chains, so it must stay the greatest. A second set of times in
each chain's head would mend what is shown. The error is toward warning: tampering looks more recent than it was.

**Test.** `Trust.ANewCertificateCountsAfterTheClocksAreSetBack` and `tests/bugs/operator/gateway_renews_promptly.py`. Both of the
tester's scripts pass. `ClockSteps.Open_F110_TheLatestTamperingIsNotInTheFutureOnceTheClockIsBack` shows what is left.

**Cost.** A node whose wall clock is set back by days accepts certificates that were valid then.
