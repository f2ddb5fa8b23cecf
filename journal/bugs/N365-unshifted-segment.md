# N365: a normalizer could overwrite a TCP stream's bytes by leaving one segment unshifted, and the blocks were clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The function shifted a connection by -1000, but for one segment. A Linux server read that one twice, and never the next.

**Cause.** Whatever left as it entered was allowed, for the sake of NATs that leak invalid packets. That gave a normalizer a second offset.

**Fix.** A segment that leaves with its connection's ends must have its known offsets, also if it is unchanged, cut into fragments, or late.
Otherwise it reads `modify`. A SYN and a reset are exempt. So is a connection whose offsets the witness could only guess.

**Test.** `Pieces.NoSegmentOfAShiftedStreamMayKeepItsNumbers`, and `tests/bugs/kernel/normalizer_rewrites_stream.py`.

**Cost.** A function that shifts a connection, and passes those of its segments that it finds invalid as they are, is now accused of them.
