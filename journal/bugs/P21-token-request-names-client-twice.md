# P21: Signing in named the client twice, which some providers refuse.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), from reports of Okta's users. No real Okta was run.

**Rule.** The form has `client_id` only if there is no secret for HTTP Basic (RFC 6749, section 4.1.3).

**Test.** `Providers.P21_*`.
