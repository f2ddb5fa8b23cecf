# N3445: In capture files, a link behind a normalizer or NAT can change the VLAN or DSCP of a segment's first piece, and its block is clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba.

**How it showed.** captures.md: a link's change to a tag, mark or trailer must be a habit, or the block is `not_captured`. The first link cut each segment in two, and a normalizer passed the pieces as they came.
The last link gave one first piece a VLAN tag. Its block was clean, and `verify` exited 0 (3 runs of 3). Another DSCP or a trailer was vouched for too (1 run each). On a last piece the block is unknown.
For that tag or DSCP it is a regression: 73ce32a2, 518afbab and 74e59a0b say unknown. 73ce32a2 has it behind a NAT, for a trailer, and if the normalizer itself cuts.

**Cause.** We only read it. A piece that does not complete its packet goes on as a packet of its own, which is in no block, so a doubt about it is lost. [N3444](N3444-piece-shortened-behind-nat-clean.md) seems to share that.
Since [N3322](N3322-normalizers-pieces.md)'s fix, in e3e32705, every frame that leaves a normalizer goes that way.

**Test.** `tests/bugs/captures/piece_moved_behind_normalizer_clean.py`.

**Fix.** That of [N3444](N3444-piece-shortened-behind-nat-clean.md). The same script is now marked as fixed.

**Review of the tests,** by a second model. Only the script's mark changed, so it is as strict as before, and it passes on 2895c75c.
