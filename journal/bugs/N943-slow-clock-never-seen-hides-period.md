# N943: `--since` misses a new chain's verdicts if its tagger's slow clock is put right before the ledger has seen it

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was added while the verifier was down, and its tagger's clock was two hours slow. The clock was put right before the verifier returned. `since=5m` gave none of its verdicts, and said "current".

**Cause.** The list's dates only go forward, so there is no set-back, and the first sighting of a clock is no step.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `tests/bugs/clients/slow_clock_never_seen_hides_period.py`.
