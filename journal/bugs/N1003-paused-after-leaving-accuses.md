# N1003: a witness that is paused after it has left gives false `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was taken out. Its witness confirmed that, and was then paused for 8 s. On waking it forwarded what its socket held, and 76 untouched packets read `inject`.

**Cause.** The controller closed the old path 6 s after the witness had confirmed, and took it on trust that the witness had stopped forwarding after 3 s.

**Fix.** A tap's heartbeat says whether it still forwards chains that it has left, and it reports at once when it stops. The last link's 3 s count from then. The developer (a model) rejected a deadline in the data thread, which would have dropped those packets.

**Test.** `tests/bugs/verdicts/paused_after_leaving_accuses.py` and `Rollout.OldPathStaysOpenForAWitnessThatIsPausedWhileItLingers`.

**Cost.** A tagger or witness that is stopped for good within its last 3 s looks like a paused one. It now keeps the old path open until `node remove`, as one that is stopped just before the change does (K37). Heartbeats have a new field.
