# N1261: A verifier that is cut off just before a change of path accuses by the old settings for up to 1.4 s.

Status: fixed

Class: WRONG

**Found by.** A developer (a model), by the script of K28, which passed on release 207f277.

**How it showed.** The command succeeded, and the function was unwired a second later. About 1,700 honest packets read `reroute`.

**Cause.** Since [new-keys.md](../new-keys.md), the old logs are judged to their ends under the old path. Taps that have not heard of the change log on under it, past the command.

**Reopened.** This entry was "a function that is removed while its server is cut off from the ledgers reads as `reroute`", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A verifier that is cut off just before a change of path accuses by the old settings for up to 1.4 s. The manual now asks for a wait of 2 s.

**Fix.** A verifier accuses only within a lease on its settings: [settings-lease.md](../settings-lease.md). The rest was mended when commands came to [wait for every tap](../when-a-change-is-in-effect.md). One that exits 0 has ended all old logs, and a verifier reads no log of settings that it lacks. One that exits 1 has taken 6 s, which outlasts the lease. So the manual no longer asks for 2 s.

**Test.** `tests/bugs/kernel/removed_function_reads_as_reroute.py`, the two `CutOff` tests and `AChange.N1261_*`.
