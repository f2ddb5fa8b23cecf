# N4691: `status` says `stuck` for a moment whenever a chain moves, though no verdict is late.

Status: fixed
Class: OTHER

**Found by.** `bench cloud`, in every run that was looked at.

**How it showed.** Within 0.5 s of a drain, `status` said "verifiers whose verdicts are over 2 s late" of the new owner, for up to a second. In one such run (seed 3) the reader was never behind then, and its verdicts came within 1.4 s.

**Cause.** A new owner does not know how far the chain is complete until it has replayed. It took the chain's age since it was added as its lag.

**Rule.** A verifier's lag counts no time from before it had the chain.

**What that costs.** After a failover, `status` shows the backlog up to 2 s later than before. A chain that changed hands every 2 s would not show there, but only a verifier that is down or drained gives chains up so fast, and `status` shows those.
Readers and the ledger's own stall incidents go by the ledger's record, and are told as before.
Our first plan was to start from what the ledger says was complete. It saves that only with a write, so an idle chain would still have read `stuck`.

**Test.** `NewOwner.N4691_*`, and `status_stayed_healthy` of `bench cloud`.
