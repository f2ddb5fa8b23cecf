# N2705: In capture files, the broadcast ARP of a bridge with `link_talk` reads as an injection by the link before it.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. A bridge floods its own requests from both ports, so a capture of both directions at its input holds them too. Three requests are 3 `inject` at `tagger>bridge`. It is left of H816, where they accused the last link. H815's entry gives it as a cost.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** `pass_unknown` logged chatter at the first capture that had it. A capture does not say which way a frame went, so a link's forgery and a function's own broadcast write the same files.

**Fix.** A neighbour's frame that a later function with `link_talk` or `may_send` also lets out counts from that function's output on. It is untied there, so it is no finding and no policy, and `verify` exits 3.

**Cost.** ARP that a hop forges in front of such a function is unknown, where it was `inject`.

**Test.** `Around.N2705_*`. The script that first showed the bug passes, and failed before the fix. Our first try only marked the frame as doubtful. On busy traffic it then counted as a clean block's policy, which the test caught.

**Review of the tests,** by a second model. `Around.H815_H816_*` was wrong to demand `inject` with `link_talk`, since an honest bridge writes those files. It still demands it without the permission.
