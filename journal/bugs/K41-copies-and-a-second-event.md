# K41: Six of 534,000 small histories fail the reference: among three events, a deed has no finding of its own, or has it under another kind or in a stray.

Status: open
Class: CLEAN

**Found by.** The project's own list of known wrong answers.

**How it showed.** `CW_HISTORIES=10 build/verify_tests`: 5 of 540,000 histories before (the project's figure), and 7 now. One is told twice,
one lacks its true kind, two differ after a replacement, one has a finding where nobody tampered after a replacement, and two have a stray
of unknown contents without cause.

**Cause.** Not traced.

**At first.** No fix beyond the two gates. The reference was not changed.

**Fix.** Those histories were of the verifier that paired packets. For the present one see [naming-deeds.md](../naming-deeds.md), which also explains the two of 200,000 that the reference still objects to.

**Test.** `verify_tests`, and `OneHistory.N1221_*`.

**Reopened.** This entry was "Among identical packets, tampering that meets a second event is rarely told twice or wrongly, or otherwise after a change of verifier", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Two small histories still fail the reference, each with a deed that has no finding of its own. The journal blames the reference, which was left. Nothing harmed is vouched for.

**Those two** now pass (`OneHistory.K41_*`). A developer (a model) gave the reference two rules:

- An unlogged packet may pass for the altered form of a dropped one of its connection. If that drop is told, the gap's count is free for another extra packet.
- A missing copy is excused by a gap that a later copy met, if that was sent while the first was still awaited. The requirements excuse copies without a bound.

**A new run** of `CW_HISTORIES=10` then failed 8 of 534,364 histories. Two were [N3000](N3000-silent-after-a-stall.md). These six have three events each. They were read, and not traced:

| Histories | What |
|---|---|
| `2.6.1.5.188.324`, `5.11.0.1.204.336` | One copy is dropped, and another is led round a function and later unlogged. Only the reroute is told. |
| `6.1.0.67.76.235`, `6.4.0.17.128.353` | A function replays a copy 6 to 8 s after its witness was blind. It reads `late_or_injected`, which the reference does not know. |
| `3.4.0.86.183.346` | Among copies and a stall, a deed reads `drop` with no other reading. |
| `0.6.0.54.90.196` | Two deeds on one packet are told in a stray. Its block is `tampered` for a third. |

**Test of what is open.** `OneHistory.Open_K41_*`.

**Review of the two rules,** by a second model. Both hold. The first needs a told drop of the same connection on the same hop, and excuses no more than the gap's count. The second is only for a missing packet that has copies, within the 3 s for which it is awaited.

**Its class was TEST** until a review of 144d76e4 (by a model, from reading). Six of 534,000 small histories leave a deed with no finding of its own, or under another kind. Filed as a gap of the tests.
Its plan, which is untried: Trace the six histories in Teller, and teach the reference late_or_injected for the two that need only that.
