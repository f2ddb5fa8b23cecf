# K89: A finding among identical packets holds up the chain's verdicts for up to 4 s

Status: fixed

**Found by.** The project's own documents.

**How it showed.** Readers are told that they are behind.

**Cause.** The count waits for the copies to pause, and verdicts are given in one order.

**Earlier attempts.** A developer (a model) tried a count of 1 s in place of 4 s. This bug's case was then on time, but `Keepalives.MayOvertakeOtherConnections` got a false `inject`, and
`Keepalives.ANewVerifierHidesNoDeed` lost drops. It was not kept. So other flows' verdicts would have to pass the
waiting one, and the mark assumes that they do not.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A stream that has not drained after 1 s is of unknown fate, and holds up no verdict.

**Test.** `Played.K89_*`.
