# N331: a function with `nat` that may drop can rewrite a new connection's packet beyond recognition and keep its block clean, while the finding goes to the strays

Status: fixed

**Found by.** A developer (a model), while mending [N170](N170-altered-on-a-new-connection.md).

**How it showed.** In a played story, the function let out a connection's first segment with another port and other bytes. There was a finding, but the
segment's block was still vouched for.

**Cause.** No translation is known yet and no packet inside is like it, so the witness cannot name it. The verifier lets an extra packet cast doubt
only on blocked packets of its own connection, so the original counts as dropped by policy. By the code, the same holds for an altered IP fragment that was cut anew, a piece of under
16 bytes, and a later piece whose first 16 bytes were altered.

It held for a function with only `normalize` too, since a fragment has no ports.

**Fix.** The witness already left a packet off its list of blocked ones while something that may be anybody's came out. It now does so under
`normalize` too, but not for chatter, nor for a packet that proves to have entered as it is. At a function that rewrites, the verifier doubts such an
unlisted packet for an unpaired extra packet of any connection. Its block is `unverifiable`. No format changed.

A packet that the witness had listed as blocked before its altered form left stays a policy drop, and the finding is an injection. We did not doubt
listed packets, since an honest function's late ones look the same for a while.

**Test.** `HarmedPieces.ARewrittenFirstSegmentSpoilsItsBlock`, `OneThatIsTooShortToNameSpoilsItsBlock` and `ARewrittenFragmentSpoilsItsBlock`, and
`tests/bugs/verdicts/rewritten_beyond_recognition.py`.

**Cost.** When such a function forges a packet, each block with a packet that it blocked at that moment is `unverifiable`.
