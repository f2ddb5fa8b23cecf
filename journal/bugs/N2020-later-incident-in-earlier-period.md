# N2020: Once its verdicts have expired, an incident that began just after a verifier's restart is listed in earlier periods and reports

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md lets a period hold about 5 s more, and a backlog only if the chain was behind for part of it. export.md lets only an incident "within
seconds of a month's end" count in both months. A month's complete report said `no incidents`. 15 s into the next month the verifier restarted, and one packet
was altered. The past month's report, still complete, then had a critical tampering incident beside 0 tampered packets. `/v1/incidents?until=` listed it too,
and the verdicts of that period had none. 3 of 3 runs, one of them on 27175e74; the control passed. On 27175e74 it also showed once with no faked clock, and not
in one run each with a killed ledger leader or tagger.

**Cause.** `IncidentWriter::begin` saves `complete_at` as 0 when the chain's age is unknown, so `Period::holds` finds the incident to begin before
any `until`. By the code there is no limit to how far back it shows. The chain's last known complete time would bound it.

**Mended so far.** For an incident that began at an unknown age, a read now asks the index of times where the list was first complete past the period's end, as
a read of verdicts does. That also mends stored incidents.

**What is left.** The index expires with the verdicts, and incidents outlive it. From then on the incident is in earlier periods again. The cure is for
`IncidentWriter::begin` to save the last complete time that the index has. That changes what a logged command writes, so it needs a new version of the rules for
old logs to replay alike. It was not tried.

**The earlier test.** `UnknownAge.N2020_*` fails without the first part. `UnknownAge.Open_N2020_*` shows what is left.

**What closed it.** A leader now stamps each command with the version of its rules. Under rules 1 a chain's head keeps how far it was last known to be complete, and an incident that begins at an unknown age takes that. Incidents that 0.5.0 saved have only the first mend.

**Test.** `UnknownAge.N2020_*`. We saw it fail without the fix.
