# F63: eight routers and a TTL of 9 read `modify` at the first

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `verdicts/eight_routers_accused`: each traceroute probe of that TTL was a finding.

**Cause.** A guess undid each router's TTL but kept the health that the packet had at the exit. The first function so seemed to
have taken it from healthy to dead.

**Fix.** A witness's sum binds each packet's health, so a run whose health differs is read in full.

**Test.** `Envelopes.EachFunctionAnswersOnlyForItsOwnPartOfTheTtl`. Its first form passed on the old code, since the large step
came last and forced a full read; with that step first it gave 3,000 false findings. The script passes.

**Cost.** As F50.
