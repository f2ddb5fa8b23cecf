# N170: a function with `nat` and `normalize` could alter a piece of a new connection's segment and keep its block clean

Status: fixed

**Found by.** A developer (a model), in story 3403 of `SeededPermissions` at `6008b7e`.

**How it showed.** The function cut a server's first TCP segment and altered one piece. The finding was a stray `inject`, named by the translated
connection, and the pool's block was clean. The witness's restart 0.9 s later had no part in it. From `2419331` on, that seed tells another story and
passes, as did 4,000 others, but the bug stood.

**Cause.** The witness knew no translation for the connection yet. It then names an altered packet after the one inside that is most like it, but it
compared only packets of the same size. So a piece had no name, and the segment that it came from counted as dropped by policy.

**Fix.** Under `normalize`, a segment of 16 bytes or more is also compared with those of other sizes, from their start and from where its first bytes lie
in them. A packet that is like none is left unnamed: see [N331](N331-rewritten-first-packet.md).

**Test.** `HarmedPieces.AnAlteredOneSpoilsItsBlockBeforeItsTranslationIsKnown`, whose three cases fail without the fix. Story 3403 passes with the
fix and the verifier of `6008b7e`.

**Cost.** A search of up to 24 packets' bytes for each segment that nothing allows, within the witness's budget. Not measured.
