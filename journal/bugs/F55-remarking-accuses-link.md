# F55: a function that re-marked DSCP got the links before it accused

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `verdicts/remarking_accuses_link`: hundreds of `modify` a minute, with no fault.

**Cause.** F48's sum. When a meter happened to leave a run with the same number of each mark, the sum agreed, so the verifier
carried the new marks upstream on the wrong packets. The next run that was read in full then differed.

**Fix.** As F48. The rule is now that a guess must have every packet's envelope and health right, since it hands them to the hop
above.

**Test.** `Envelopes.AFunctionThatMarksAnewGetsNoLinkAccused` gave 196 false findings in 3,000 packets before. The script now
gives 367 clean blocks and no finding.

**Cost.** Runs of such a function are nearly always read in full, as most already were.
