# K14: If a tagger is down for over 30 s and the chain's traffic ends meanwhile, the record of that time raises no incident

Status: fixed

**Found by.** The project's own documents.

**How it showed.** By reading, and then in a test of the ledger.

**Cause.** The record ran from the last packet to the restart, and so did that of an idle chain whose tagger restarted at once. The ledger looked only at its end.

**Fix.** On an idle chain the record begins when the old log was last heard. The ledger withholds a record only if it lasts 30 s at most, and no packet is within 30 s
of either end.

**Test.** `LongOutage.*` and `RecordOnAnIdleChain.*`.

**Cost.** That time is not saved while a chain is idle. So if its verifier and its tagger or exit fail together, the record begins at the last verdict and raises an incident.
