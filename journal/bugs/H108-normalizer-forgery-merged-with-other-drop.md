# H108: At a function with normalize, a lost packet and a forged one between other hosts read as one modification, and the forged connection is never named.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: a `modify` is "Another packet of the same connection"; "A changed address or port makes another connection, so it reads as a drop and an injection."
- **Seen.** The function loses a DNS query, and 100 ms later forges a TCP SYN between two other hosts. One `modify` is told, and no finding names the forged connection.
- **Cause.** `rules_of` (`verify/recover/shape.cc`) sets `rewrites` for `normalize` too, and at such a hop the core treats all packets as of one connection (`connection_of`).
- **Runs.** 3 of 3. 207f277 does not have it.
- **Fix.** Without `nat`, pair halves only if their hosts agree.

**Test.** `tests/finds/core/normalizer_forgery_merged_with_other_drop.py`, which is expected to fail.
