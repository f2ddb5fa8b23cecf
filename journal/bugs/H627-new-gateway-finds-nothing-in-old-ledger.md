# H627: While only the first ledger machine and its gateway are upgraded, a tenant who asks for the last hour is told, as current, that there were no drops.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** requirements.md: "A fault may cost time or coverage, never a right answer", and promise 6.
- **What happens:** in the same state a link drops packets. `incidents?type=drop` has the incident. With `since=1h` it has none, `verdicts?verdict=tampered&since=1h` is empty, and the feed says `behind: false`. An absolute `since` is answered rightly.
- **Cause:** `Durations` (proto/ledger.proto) changed its meaning under the same field numbers, and the old ledger places a period by a `wall` in the query where the new gateway sends `now` (`Params::period`, src/gateway/tenant/params.h).
- **Runs:** 3 of 3.
- **Fix:** new method numbers for these reads, so that an old ledger gives a 503.

**Test.** `tests/finds/operators/new_gateway_finds_nothing_in_old_ledger.py`, which is expected to fail.
