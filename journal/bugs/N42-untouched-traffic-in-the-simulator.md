# N42: Under faults, untouched traffic still gets a finding in about one simulated cluster in 8,000

Status: open

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Twelve seeds at commit `2e2c660`, such as 2006540, 2012138, 2074304 and 2079260. The first is an `inject` at a function,
of which the verdict says that `normalize` would explain it.

**Cause.** Not traced, so it is not known how many are [K17](K17-untouched-keepalive-accused.md).

**Fix.** None.

**Test.** None. Only a seed shows it, and seeds play out otherwise after any change to the cluster, so a test on one would fail by chance.
It needs a played story.

**Cost.** None yet.
