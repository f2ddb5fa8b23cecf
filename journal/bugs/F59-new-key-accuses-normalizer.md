# F59: after a new key or a restart, a normalizer was accused for the rest of a connection

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** A function that shifted sequence numbers and cut segments read `tampered` from then on.

**Cause.** A piece was looked for at its own sequence number if the offset was unknown. Only a whole packet could teach the offset, and none came.

**Fix.** The bytes say where a piece lies, and so teach the offset. Looking for the same mistake showed three more: bare ACKs and keepalives from
before the witness were tied to later ones, and a piece that began with unseen bytes left the rest of its packets lost. Each is now a guess that can
be revised, or is excused by count. See ../permissions.md, "Ties without guesses".

**Test.** `Pieces.TheirBytesGiveAnOffsetThatTheWitnessNeverSaw`, `Pieces.OneThatBeginsWithBytesFromBeforeTheWitnessExcusesThoseThatItHolds`, the
`FromBeforeTheWitness` tests of `Lookalikes`, and `SeededPermissions`. The tester's script passes for a key and a restart.

**Cost.** While a direction has only bare ACKs whose offset was guessed, a change to their numbers is of unknown contents and no finding.
