# N1036: an open chain view turns to "No tampering" when the tagger's clock is put right

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The view showed a packet that was altered while the clock was two hours slow. Once the clock was right it said "Current" and "No tampering in the last hour", though `since=1h` still gave the incident.

**Cause.** The fix of [N940](N940-page-hides-tampering-after-step.md) decided whether an incident was misdated only when it came. The skew changed later.

**Fix.** The page drops no incident by its date. If one seems too old, it reads the period afresh, at most every 10 s, and shows what the gateway gives.

**Test.** `tests/bugs/clients/open_page_forgets_tampering.py`, and `test_an_incident_leaves_the_view_only_when_the_gateway_says` in `tests/cli/page_claims_check.py`.

**Cost.** An incident may stay 10 s past its period, and longer while the page is behind or in a list whose older rows were asked for. A misdated incident's count reads "up to".
