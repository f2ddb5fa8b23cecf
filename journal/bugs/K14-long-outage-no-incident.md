# K14: If a tagger is down for over 30 s and the chain's traffic ends meanwhile, the record of that time raises no incident

Status: open

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it.

**Cause.** The record runs from the last packet to the restart, and so does that of an idle chain whose tagger restarts at once.

**Fix.** Not tried, for lack of time. The verifier knows when it last heard the old log, and could begin the record there; the ledger could
then go by its length.

**Test.** `LongOutage.Open_K14_RaisesAnIncidentThoughNoTrafficFollows`.

**Cost.** None yet.
