# N331: a function with `nat` that may drop can rewrite a new connection's packet beyond recognition and keep its block clean, while the finding goes to the strays

Status: open

**Found by.** A developer (a model), while mending [N170](N170-altered-on-a-new-connection.md).

**How it showed.** In a played story, the function let out a connection's first segment with another port and other bytes. There was a finding, but the
segment's block was still vouched for.

**Cause.** No translation is known yet and no packet inside is like it, so the witness cannot name it. The verifier lets an extra packet cast doubt
only on blocked packets of its own connection, so the original counts as dropped by policy. By the code, the same holds for an altered IP fragment that was cut anew, a piece of under
16 bytes, and a later piece whose first 16 bytes were altered.

**Fix.** None tried. The witness knows that such a packet may be anybody's (`may_be_anybodys`). If its log said so, the verifier could doubt every packet
that the function kept at that time.

**Test.** `HarmedPieces.Open_N331_ARewrittenFirstSegmentSpoilsItsBlock`.

**Cost.** None yet.
