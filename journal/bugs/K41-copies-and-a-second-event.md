# K41: Among identical packets, tampering that meets a second event is rarely told twice or wrongly, or otherwise after a change of verifier

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** `CW_HISTORIES=10 build/verify_tests`: 5 of 540,000 histories before (the project's figure), and 7 now. One is told twice,
one lacks its true kind, two differ after a replacement, one has a finding where nobody tampered after a replacement, and two have a stray
of unknown contents without cause.

**Cause.** Not traced.

**Fix.** None beyond the two gates. The reference was not changed.

**Test.** The histories above were of the verifier that paired packets. What the present one gets wrong is in [N1221](N1221-two-deeds-among-copies.md), with its test.

**Cost.** None yet.
