# K2: A blocked copy that is led round its firewall late is told as a stray, and its block may stay clean

Status: limit

**Found by.** The project's own documents.

**How it showed.** Once, in the histories of `tests/verify`.

**Cause.** Among copies the wait is up to 0.5 s. After it the logs are the same as for a blocked copy, a delivered one and a late replay.

**Fix.** As [K3](K3-blocked-packet-turns-up-late.md): no wait that fits in 2 s closes it.

A second developer (a model) checked that, and agrees.

**Test.** `Played.Open_K2_TheBlockOfABlockedCopyThatIsLedRoundIsNotVouchedFor`.

**Cost.** None yet.

Deciding by counts does not change this: a blocked packet is vouched for at its limit, and a later deed is told as a stray. The proof has been reviewed, and [the manual](../../docs/reference/verdicts.md#when-a-late-packet-is-a-dropped-one) states the limit.
