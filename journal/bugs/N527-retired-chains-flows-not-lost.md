# N527: a removed chain's list of flows does not say that a restore lost its end

Status: fixed

**Found by.** A tester (a model) suspected it, and a developer (a model) showed it in a simulated cluster.

**How it showed.** A retired chain whose record named a later end than the ledger had gave `lost` for its verdicts and incidents, but not for its flows.

**Cause.** No verifier is left to record the loss, so the gateway compares the two ends. The answer about flows did not give the ledger's.

**Fix.** It does, and the gateway compares them there too.

**Test.** `Api.ARetiredChainsFlowsSayThatTheEndOfItsListIsLost`.

**Cost.** None.
