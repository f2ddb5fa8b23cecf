# N783: two wrong clocks hide a removed chain's recent finding from `--since`

Status: open

**Found by.** A developer (a model), in what N690 left. Shown in the simulator only.

**How it showed.** A chain with a finding lost its verifier. The clocks of the ledger's leader and of the gateway then went an hour fast, and `--since 5m` found nothing.

**Cause.** With no word of the tagger, only those two clocks say what time it is now. The same holds of the past leader and verifier, against which the skew was saved.

**Fix.** None was tried, for lack of time. The ledger's own clock never runs ahead, so it could bound the start, at the price of wider periods after each outage.

**Test.** `Claims.Open_N783_TwoWrongClocksDoNotHideTheFindingOfAChainWithNoVerifier`, for the present clocks.

**Cost.** None yet.
