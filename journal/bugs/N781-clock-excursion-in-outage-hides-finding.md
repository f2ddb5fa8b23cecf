# N781: a clock that is wrong only during an outage hides findings from `--since`

Status: fixed

**Found by.** A tester (a model), on the real programs. It is the remainder that N692 names.

**How it showed.** The verifier, or most of the ledger, was down. The tagger's clock was an hour slow for 20 s, and a packet was altered. Afterwards `--since 5m` found
nothing and said "current", against B18 and R6. Reads with no period had the verdict.

**Cause.** Steps come only from samples of the present clock, at a leader's ticks. The dates of appended verdicts are never looked at.

**Fix.** The ledger notes where the dates in a list go back: by over 15 s behind an earlier verdict, or behind what the clock showed when a tick last found the chain current. All that follows such a
set-back is exempt from `since`, if it was saved within the period by the ledger's own clock. [The design](../periods.md) has the options.
A lone block whose wrong date falls within the outage is still missed ([N850](N850-lone-block-dated-within-outage.md)).

**Test.** `tests/bugs/clients/wrong_clocks_hide_period.py`, `Claims.ADurationFindsWhatAnUnseenClockDated`, `Periods.*` and `Period.*`. The script also passes with `--fast`, and failed both ways before.

**Cost.** Up to 16 set-backs in a head, and a few more writes of it at each. While one is within a period, all that was saved after it is shown, however late. A tap's fault of over 15 s can
make one with right clocks.
