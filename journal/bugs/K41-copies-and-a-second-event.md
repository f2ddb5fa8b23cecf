# K41: Two small histories still fail the reference, each with a deed that has no finding of its own.

Status: open
Class: TEST

**Found by.** The project's own list of known wrong answers.

**How it showed.** `CW_HISTORIES=10 build/verify_tests`: 5 of 540,000 histories before (the project's figure), and 7 now. One is told twice,
one lacks its true kind, two differ after a replacement, one has a finding where nobody tampered after a replacement, and two have a stray
of unknown contents without cause.

**Cause.** Not traced.

**At first.** No fix beyond the two gates. The reference was not changed.

**Fix.** Those histories were of the verifier that paired packets. For the present one see [naming-deeds.md](../naming-deeds.md), which also explains the two of 200,000 that the reference still objects to.

**Test.** `verify_tests`, and `OneHistory.N1221_*`.

**Reopened.** This entry was "Among identical packets, tampering that meets a second event is rarely told twice or wrongly, or otherwise after a change of verifier", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Two small histories still fail the reference, each with a deed that has no finding of its own. The journal blames the reference, which was left. Nothing harmed is vouched for.

**Since.** Both still fail: `CW_HISTORY=1.5.1.5.125.332 build/verify_tests --gtest_filter=OneHistory.OnRequest`, and `5.2.0.0.141.173`.
