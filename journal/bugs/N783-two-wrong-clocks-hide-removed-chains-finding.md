# N783: two wrong clocks hide a removed chain's recent finding from `--since`

Status: fixed

**Found by.** A developer (a model), in what N690 left. Shown in the simulator, and later on the real programs.

**How it showed.** A chain with a finding lost its verifier. The clocks of the ledger's leader and of the gateway then went an hour fast, and `--since 5m` found nothing.

**Cause.** With no word of the tagger, only those two clocks say what time it is now. The same holds of the past leader and verifier, against which the skew was saved.

**Fix.** When a tagger's clock goes unseen, the head keeps what it last showed, with the ledger's own clock. Counting on from there needs no wall clock, past or present. Where that differs from what
the wall clocks give, the period is widened to suit it too. See [the design](../periods.md).

The first try waited until the chain had been unseen for 2 s, to spare live chains after an outage of the ledger. On the real programs a removed chain was then called current too soon.
So a gateway names the retired chains, and those do not wait.

**Test.** `tests/bugs/clients/wrong_clocks_hide_period.py --removed` and `Claims.TwoWrongClocksDoNotHideTheFindingOfAChainWithNoVerifier`. The script also passes with `--slow`, and failed both ways before.

**Cost.** Once the ledger has lost over 30 s without a leader, the periods of a chain that has been unseen since before then begin earlier by that much. Two clocks that are both fast by less
than 30 s still move a period's start by as much. A chain that an earlier release last saw has no such note.
