# N2641: `chain check` says "no mistake was seen" of tampered packets, if the chain gets a new key or setting while it watches.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** trying-a-chain.md: the check waits for the verdicts of its time, watches again if some packets were not judged, and "exits 1 if it saw a problem".
`chain rotate-key` ran 4 s into a check of 15 s, and the function then altered a fifth of the packets. The check counted all 3,000 packets and exited 0, while the ledger had 8 tampered blocks of that time.
It showed in 6 of 6 runs, and in 1 of 1 with a new `max_delay`. Without the change it exited 1 in both runs.

**Cause.** Only read. `Check::take` in `src/gateway/tenant/api_check.cc` passes over each verdict of another settings version than the one that the check began with, later ones too, and still takes the time for whole.

**What closed it.** The check passes over only earlier settings' verdicts. When it watches again it takes the chain's present settings; before, the taps would have refused it.

**Test.** `tests/bugs/clients/check_misses_findings_after_new_key.py`. We saw it fail without the fix.
