# N850: `--since` misses a lone block that a wrong clock dated earlier within an outage

Status: open

**Found by.** A developer (a model), in what [N781](N781-clock-excursion-in-outage-hides-finding.md)'s fix left. Shown in the simulator only.

**How it showed.** An idle chain's verifier was down for 400 s. At the end the tagger's clock was 300 s slow for one block, and was put right before the verifier came back. `--since 1m` did not
find that block.

**Cause.** Its date is later than every earlier verdict's, and than the last sighting of the clock. To the ledger it is a block that was saved late. A clock that is slow by under 15 s looks the same.

**Fix.** None in the ledger can tell the two apart. Taking in all that an outage delayed would change answers under right clocks. The verifier reads each step in the tagger's log, and could mark
the append that follows one. That needs a new format of commands, and was not built.

**Test.** `Period.Open_N850_HoldsALoneBlockThatWasDatedBackByLessThanTheOutage`.

**Cost.** None yet. A period that reaches back to the outage's start finds the block.
