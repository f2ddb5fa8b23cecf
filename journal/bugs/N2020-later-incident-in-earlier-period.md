# N2020: An incident that begins just after a verifier's restart is listed in every earlier period, and in past months' signed reports

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md lets a period hold about 5 s more, and a backlog only if the chain was behind for part of it. export.md lets only an incident "within
seconds of a month's end" count in both months. A month's complete report said `no incidents`. 15 s into the next month the verifier restarted, and one packet
was altered. The past month's report, still complete, then had a critical tampering incident beside 0 tampered packets. `/v1/incidents?until=` listed it too,
and the verdicts of that period had none. 3 of 3 runs, one of them on 27175e74; the control passed. On 27175e74 it also showed once with no faked clock, and not
in one run each with a killed ledger leader or tagger.

**Cause.** Only read. `IncidentWriter::begin` saves `complete_at` as 0 when the chain's age is unknown, so `Period::holds` finds the incident to begin before
any `until`. By the code there is no limit to how far back it shows. The chain's last known complete time would bound it.

**Test.** `tests/finds/clients/later_incident_in_earlier_period.py`, which is expected to fail.
