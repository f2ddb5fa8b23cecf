# N943: `--since` misses a new chain's verdicts if its tagger's slow clock is put right before the ledger has seen it

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was added while the verifier was down, and its tagger's clock was two hours slow. The clock was put right before the verifier returned. `since=5m` gave none of its verdicts, and said "current".

**Cause.** The list's dates only go forward, so there is no set-back, and the first sighting of a clock is no step.

**Fix.** None was built, for lack of time to test one. A list's first verdict could be held against the time at which its chain was added, which the verdict group does not know today.
To hold it against the time of saving would take every first verdict that is merely late for a step. It is akin to [N850](N850-lone-block-dated-within-outage.md).

**Test.** `tests/bugs/clients/slow_clock_never_seen_hides_period.py`, expected to fail.

**Cost.** None.
