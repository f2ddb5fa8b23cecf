# N85: Raising `certificate_life` expired every running server that still had its old bundle

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** From 30 s to 30 minutes, ledger nodes first. About 32 s later every other node was refused.

**Cause.** The certificate clock moved in steps of a 56th of the leader's own life. One step then outlasted the old certificates,
and nodes renew only when it moves.

**Fix.** Each replica notes the shortest life among its callers, and moves the clock at that pace if the leader does not. The
command names the time that it moves from, so a replica that lags cannot set the clock back. A fixed small step would have
rewritten every node's cache twice a second.

**Test.** `Restores.TheCertificateClockKeepsThePaceOfTheShortestCertificate`. The tester's script passes.

**Cost.** None.
