# N154: a function with `normalize` could kill any piece but the last of a packet that it cut, and the block was clean

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** The first of two pieces left the function with a wrong checksum, or a TTL of 0, and nothing was told.

**Cause.** A packet is rebuilt from its last piece, and took that one's health.

**Fix.** It takes the worst health of its pieces.

**Test.** `HarmedPieces.AFunctionCannotSpoilAnyOfThem`. On the real programs, `tests/bugs/verdicts/functions_harm_unseen.py` gets a `modify` for
both deeds.

**Cost.** None.
