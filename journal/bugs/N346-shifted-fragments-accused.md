# N346: an honest normalizer is accused of each TCP segment in IP fragments whose sequence numbers it shifts

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** 10 of 10 read `modify`, whether it cut, joined or passed the fragments. `9bb1a7a` has it too.

**Cause.** `DatagramPart::differs` lets only the ports and the checksum differ in a first fragment.

**Fix.** None yet; it was found too late to be tried. The tester expects the same of a changed MSS or option in fragments, and once saw fragmented UDP-Lite accused behind a NAT.

**Test.** `tests/bugs/verdicts/shifted_fragments_accused.py`.

**Cost.** None.
