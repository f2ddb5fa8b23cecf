# N158: a normalizer could send pieces of a segment and then the whole segment, and the block was clean

Status: fixed

**Found by.** A tester (a model), on this round's fixes.

**How it showed.** The function sent 99 pieces of one byte, and then all 100 bytes. There was no finding.

**Cause.** The witness found no tie for the whole segment, since most of its bytes had left. But a packet without a tie is known by its digest, which
was that of the packet that entered. The verifier matched the two, and pieces are no news by themselves.

**Fix.** The witness remembers for 30 s which packets have left in part. Such a packet does not pass for itself any more, so it reads `modify`. It
also leaves no trace that could excuse it later. `verify` already told of the pieces in capture files.

**Test.** `HarmedPieces.TheWholePacketCannotFollowSomeOfThem`, and `tests/bugs/verdicts/functions_harm_unseen.py`.

**Cost.** One hash for each packet that is being cut.
