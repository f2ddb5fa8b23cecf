# N73: A blackout blamed a healthy firewall

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The firewall always blocked one connection. The IPS behind it went dark six times, and all six blackouts named
the firewall.

**Cause.** The name came from the first blocked verdict.

**Fix.** Better evidence replaces it: a function that blocks the flow which last passed, and above that a function that was
silent. Naming the last function in the chain's order was rejected, since a block from just before the dark may name a later one.

**Test.** `Incidents.ABlackoutNamesTheFunctionThatStoppedWhatHadPassed`.

**Cost.** Two more fields in a chain's head. Pages of version 3.
