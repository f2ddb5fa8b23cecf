# N22: any server could fill a ledger leader's memory with reports of freshness

Status: fixed

**Found by.** Me, in looking for more of F29's kind.

**How it showed.** On real processes, a server sent 73 reports in 25 s, each under a new owner and listing 400,000 chains that do not exist.
The leader grew from 39 to 644 MiB, and would have kept each for ten minutes.

**Cause.** A leader kept whatever roster a report gave, for up to 100,000 owners, and a verifier picks its own owner. Limiting a report's
size, which I did first, only set the pace.

**Fix.** A report is cut down to the chains that its owner has claimed, and a server may report under 256 owners in ten minutes.

**Test.** `Reports.*`. With the same flood the leader now stays at 50 MiB.

**Cost.** A server whose verifiers start more than 256 times in ten minutes has its chains read as behind until the oldest start is
forgotten.
