# G9: an earlier tc filter makes honest packets read `reroute`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**Cause.** A filter that accepts a frame ends the hook before the witness's.

**Fix.** [The audit](../auditing-points.md) makes that time `tap_blind`, and health fails.

**Test.** `AuditTest.AFrameThatAnEarlierFilterAcceptsIsNoticed`.
