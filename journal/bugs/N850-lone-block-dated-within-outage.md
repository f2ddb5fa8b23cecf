# N850: `--since` misses a lone block that a wrong clock dated earlier within an outage

Status: fixed

**Found by.** A developer (a model), in what [N781](N781-clock-excursion-in-outage-hides-finding.md)'s fix left. Shown in the simulator only.

**How it showed.** An idle chain's verifier was down for 400 s. At the end the tagger's clock was 300 s slow for one block, and was put right before the verifier came back. `--since 1m` did not
find that block.

**Cause.** Its date is later than every earlier verdict's, and than the last sighting of the clock. To the ledger it is a block that was saved late. A clock that is slow by under 15 s looks the same.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `Period.HoldsABacklogIfItTouchesTheOutageAndOnlyThen`.
