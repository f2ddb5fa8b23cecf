# N781: a clock that is wrong only during an outage hides findings from `--since`

Status: open

**Found by.** A tester (a model), on the real programs. It is the remainder that N692 names.

**How it showed.** The verifier, or most of the ledger, was down. The tagger's clock was an hour slow for 20 s, and a packet was altered. Afterwards `--since 5m` found
nothing and said "current", against B18 and R6. Reads with no period had the verdict.

**Cause.** Steps come only from samples of the present clock, at a leader's ticks. The dates of appended verdicts are never looked at.

**Fix.** None was tried, for lack of time. A step could be noted from the dates in the list, but a late block must not count as one.

**Test.** `Claims.Open_N781_ADurationFindsWhatAnUnseenClockDated`. It saves such dates directly, with no outage.

**Cost.** None yet.
