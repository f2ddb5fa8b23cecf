# N690: a leader with a wrong clock hides a removed chain's recent tampering from `--since 10m`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was tampered with and removed, and a ledger node whose clock was an hour fast came to lead. `observe` and `incidents` said that nothing matched, and
"current". An export was empty and VALID. Putting that clock right did not help.

**Cause.** [N185](N185-removed-chain-durations.md)'s fix added a skew that was taken against one leader's clock to the next leader's.

**Fix.** Nothing is left to say which clock is right, so the period is the widest that any of them gives. The head keeps the skew against the verifier's clock as well as the
leader's. Each is added to the present leader's clock and to the gateway's. The least sum places the start and the greatest the end, so no one wrong clock hides anything.

Not built: going by the gateway's clock alone only moves the fault there. The ledger's own clock never runs ahead, but it loses time at each election, so right clocks would read wrongly.

**Since.** Two wrong clocks at once could still hide a finding. Now a duration is counted on [the ledger's own clock](../periods-by-order.md), and the skews are gone.

**Test.** `Claims.NoWrongClockHidesTheRecentFindingOfAChainWithNoVerifier`, which now also has the ledgers' clocks wrong together with the verifier's, and with the gateway's.
