# N778: in capture files, an honest router that spreads one host's connections 95 to 5 does not read clean

Status: limit

**Found by.** A tester (a model), as a lead.

**How it showed.** `verify` exits 3 with no finding, and most packets are in unknown blocks. The last release exits 0.

**Cause.** N683's fix. The lesser path has under a quarter of an even share, and only one host is split.

**Fix.** None. A link that diverts one connection in 20 writes the same files, so to accept this is to widen N772.

**Test.** `tests/bugs/captures/uneven_paths_not_clean.py` wants those blocks unknown with no finding, and even spreads clean.

**Cost.** None.

**Proof of a limit,** [reviewed](../test-reviews.md#limits-of-capture-files). It is [N772](N772-few-diverted-connections.md)'s, from the other side of the threshold, where the answer is the cautious one.
