# N185: On a removed chain, `since=1m` counted back on the gateway's clock, and missed verdicts if the tagger's had been wrong

Status: fixed

**Found by.** A developer (a model), who left it from [N75](N75-durations-use-wrong-clock.md). I showed it in the simulated cluster.

**How it showed.** With the tagger five minutes behind, a finding of ten seconds ago was not in `since=1m` once the chain had no verifier.

**Cause.** The skew lived only in the verifier's reports.

**Fix.** The chain's head keeps the last skew ([N184](N184-clock-step-hides-blocks-from-export.md)), and a leader with no report goes by that.

**Test.** `Claims.ADurationStaysOnTheTaggersClockOnceTheChainHasNoVerifier`.

**Cost.** The skew is against the ledger leader's clock. If that was wrong, and another node now leads, a removed chain's durations were off by its error, until [N690](N690-removed-chain-wrong-leader.md).
