# N3043: In capture files, a NAT that may drop can cut the end off a TCP segment, and its block is clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** captures.md: "A function that may drop can drop whole frames that it was given; a part of one is `modify`." One segment of 500 bytes left with 400, and no capture was merged.
Its block was clean, and `verify` exited 0 (3 runs of 3). Without `nat` it is `modify`. 518afbab has it too.

**Cause.** We only read it. In files any function's ties allow cuts, so the short segment is a piece. The rest never comes, and the packet counts as blocked. `Reconciler::settle` has the rule, but sees only pieces that were not tied.

**Test.** `tests/bugs/captures/nat_shortens_segment_clean.py` is expected to fail, and passes with `--control`.
