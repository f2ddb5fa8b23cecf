# N346: an honest normalizer is accused of each TCP segment in IP fragments whose sequence numbers it shifts

Status: fixed

The two cases that were left are now of unknown contents, and not accused: [lookalikes-as-families.md](../lookalikes-as-families.md). Tests: `Pieces.N346_*`. What follows is from before that.

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** 10 of 10 read `modify`, whether it cut, joined or passed the fragments. `9bb1a7a` has it too.

**Cause.** `DatagramPart::differs` lets only the ports and the checksum differ in a first fragment.

**Fix.** One function now says what of a datagram's first bytes no permission lets change (`Ports::kept_of`). It leaves out TCP's numbers and options, also
from the checksum. The numbers are held to the connection's offsets instead, and the search for the datagram takes the known offset off.

Both of the tester's leads were right, and are mended: a changed option, and UDP-Lite, whose ports were not known as such. We also found that a first
fragment's options could grow into the next fragment unseen. That is now a finding.

By the code, two cases are still accused: options that change their length in a segment that is in fragments, and a shifted segment in fragments
whose copy was given up before its connection's offset was known.

**Test.** `tests/bugs/verdicts/shifted_fragments_accused.py`, and in `Pieces`: `ASegmentInFragmentsMayBeNormalized`,
`ASegmentInFragmentsKeepsItsOffsetAndTheRestOfItsHeader`, `AFirstFragmentWhoseOptionsGrowIsNeverAllowed` and `UdpLiteMayBeTranslatedButNotSpoilt`.

**Cost.** Up to four more short searches for a TCP packet that nothing else ties. Not measured.
