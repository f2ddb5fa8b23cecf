# N3325: In merged captures, a packet that a firewall blocked can seem to have gone round it, if a normalizer follows.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), on the real programs: 1 of 720 fresh honest chains, in 12 runs of 12. It is a regression from [N3322](N3322-normalizers-pieces.md)'s fix.

**Cause.** A NAT's capture held two segments joined, and the firewall blocked the second. The first went on as a packet of its own. When a tie took that part, it passed on every packet of the joined frame. Before N3322's fix, only a frame that the function changed came that way.

**Fix.** Such a part stands for itself alone.

**Cost.** None known.

**Test.** `ResentRecuts.N3325_*` fails without the fix.
