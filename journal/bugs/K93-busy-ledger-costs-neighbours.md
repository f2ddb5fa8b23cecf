# K93: a busy ledger node, another tenant's heavy chain, or another tenant's new chain can make a tenant read as behind for moments

Status: open

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** Three ways, none of which gives a wrong answer. A ledger node whose thread is busy asks all verifiers for fewer reports.
Heavy chains on one verifier wait for each other's longest steps. And a gateway that has not heard of a new chain stops every tenant's
incident feed before that chain's first incident.

**Cause.** Threads are shared, and a read of incidents does not say whose it is.

**Fix.** None. Searches, expiry and applying now take short turns (F36, F37), which makes the first rarer. The third is now within reach,
since a chain's list knows its tenant: the query needs a field for the tenant, and `horizon_of` can then pass over foreign chains. I left it
for graver bugs.

**Test.** `Lagging.Open_K93_AnotherTenantsNewChainDoesNotHoldUpTheFeed`, expected to fail. It shows only the third way.

**Cost.** None.
