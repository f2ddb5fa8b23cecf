# F16: An expulsion that cost a group its majority was not refused

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** With two of five ledger nodes down, a third was expelled. The cluster stopped, and stayed so when the two came
back.

**Cause.** The check counted every member that was not expelled, dead or alive.

**Fix.** The leader of group 0 adds to the command the ledger nodes and gateways that are silent or catching up, and those do not
count. The list is in the log, so every replica decides alike. A server that holds no replica can still be expelled then.

**Test.** `Expulsions.NodesThatAreDownMakeNoMajority`. The tester's script passes.

**Cost.** For a second after a change of leader, a ledger server's expulsion may be refused, and must be repeated.
