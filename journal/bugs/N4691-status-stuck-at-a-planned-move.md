# N4691: `status` says `stuck` for a moment whenever a chain moves, though no verdict is late.

Status: open
Class: OTHER

**Found by.** `bench cloud`, in every run that was looked at.

**How it showed.** Within 0.5 s of a drain, `status` said "verifiers whose verdicts are over 2 s late" of the new owner, for up to a second. In one such run (seed 3) the reader was never behind then, and its verdicts came within 1.4 s.

**Cause, by reading.** A new owner's `complete_through()` is unknown until its first save. `VerifierService::stats` then takes the chain's age since it was added as its lag.

**Plan.** Start from what the ledger's claim says was complete. To count only from the move would hide a chain that is passed round and never judged.

**Test.** None but `status_stayed_healthy` of `bench cloud`.
