# F89: a heavy drop was rated 0% after an outage of the ledgers, and faded from the filter with no fault

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** 1,500 dropped packets had a `chain_drop_rate` of 0, so `--min-drop-rate 0.001` never alerted. And a heavy drop that light
loss followed left the filter within two minutes.

**Cause.** The rate was taken at the end of each append, which after an outage lies minutes past the drop, and it replaced the one before.

**Fix.** The chain is rated at each of an incident's verdicts, and tampering keeps its worst rate. `latest.heavy_drop` still goes by the
rate of the moment, so that it does not follow the light loss.

**Test.** `Incidents.ADropIsRatedByTheTrafficOfItsOwnTime` and `ADropKeepsItsWorstRateThroughTheLightLossThatFollows`.
`ConsecutiveTamperedBlocksAreOne` asserted the last rate, and now asserts the worst. Both of the tester's scripts pass.

**Cost.** An incident that goes on for hours matches the filter for all that time. Incidents that are already stored keep the rate that they
have.
