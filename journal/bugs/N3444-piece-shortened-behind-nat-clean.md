# N3444: In capture files, a firewall behind a NAT can cut the end off a segment's first piece, and its block is clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba.

**How it showed.** captures.md: "A function that may drop can drop whole frames that it was given; a part of one is `modify`." The first link cut each segment in two, as an offload does, and a NAT passed the pieces.
A firewall that may drop took 100 bytes off one first piece. Its block was clean, and `verify` exited 0 (3 runs of 3). So it was behind a normalizer, and with IPv6. A second piece is `modify`.
It is a regression: 73ce32a2, 518afbab and 74e59a0b say `modify`. From reading, it came with e3e32705.

**Cause.** We only read it. Since [N3322](N3322-normalizers-pieces.md), the short frame is matched with the piece that the NAT let out, and not with the packet. Since [N3321](N3321-short-merged-frame.md), `may_be_several` holds for any such piece, so `Reconciler::settle` gives a doubt and no finding. That doubt names the piece, which is in no block.

**Test.** `tests/bugs/captures/piece_shortened_behind_nat_clean.py`.

**Fix.** A doubt about a piece is now one about each packet that it holds a part of. The same script is now marked as fixed. No tester has tried this fix.

**Cost.** The block is unknown, where 73ce32a2 said `modify`. That is N3321's cost, since such a piece may have been several frames. One set entry for each piece of an open block, which we did not time.

**Review of the tests,** by a second model. Only the script's mark changed, so it is as strict as before, and it passes on 2895c75c.
A tester has since tried the fix with 150,000 pieces: none of 33 blocks with a moved first piece was vouched for, and the honest chain exited 0, in 9.6 s against 73ce32a2's 9.0 s.
