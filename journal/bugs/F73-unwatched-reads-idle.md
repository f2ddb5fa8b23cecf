# F73: taps that cannot watch leave no record, and the chain reads idle, current and healthy

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** 2,000 packets passed taps without the privilege. There was no verdict and no incident.

**Cause.** A lapse was only an excuse, so it showed only if a logged packet went missing. An idle chain did not even read its lapses.

**Fix.** A lapse wakes its chain. Each time in which a point is not watched gets a `tap_blind` stray of no packets, one each half second. The checkpoint says how far they have been told, by
the tap's own clock. The older way, to list them among the told packets, would have repeated an idle chain's records at each replay. A removed chain's lapse is now a kind of its own, and gives none.

The first version gave records and still no incident: the ledger withholds an empty `tap_blind` record on an idle chain, as every restart of an exit leaves one. It now withholds only those that a lost log can give.

**Test.** `UnloggedSpells.AnIdleChainThatIsNotWatchedGetsRecordsInTimeAndEachOnce`, `Incidents.APointThatIsNotWatchedRaisesOneOnAnIdleChain` and `tests/bugs/record/unwatched_chain_reads_as_idle.py`.

**Cost.** Two verdicts a second for each side that is not watched. A field in the checkpoint, and two kinds of lapse on the wire. An idle chain's exit that is not watched for less than one
record's time gives the record and no incident, as its restart does.
