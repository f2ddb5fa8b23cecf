# F41: Seventeen half-sent bodies made a gateway refuse everyone's POST

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Another tenant's `/v1/follow` and the operator's changes got 503.

**Cause.** All unfinished bodies shared 256 MiB, and the newest request was the one refused.

**Fix.** A body counts against the account of its token, known from the headers. Unknown tokens share one account. Past the limit,
the account with the most loses its oldest. Refusing the largest body, with no accounts, would have let many small ones push out
the operator's large one.

**Test.** `HttpTest.UnfinishedBodiesCostOnlyTheirOwnAccount`.

**Cost.** One more look-up of the token for a request with a body.
