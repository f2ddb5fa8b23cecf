# N2761: A link's junk of 8 Mbit/s, if it has copies and a later hop drops it, makes the verifier skip, and drops beside it go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of H901. It is what is left of that bug.

**How it showed.** It breaks promise 4, and the manual's "tampering beside it is still found". For 30 s the first link injected 18,000 small packets a second, each one twice, and the last link dropped them.
The verifier logged "cannot catch up", and 12, 14 and 15 of the function's 60 drops were told, in 3 of 3 runs. With as much junk and no copies, all 60 were. It is no regression: d532ee2e told 17.

**Cause.** `Teller::is_lost_junk` counts a missing packet only if it is `lone`, so each copy is still matched and named.

**Fix.** A missing packet is junk if its likeliest origin is no tagger's packet, copies or not. A tagger's packet among those copies is in doubt anyway. The same mistake elsewhere was [N2921](N2921-harmed-junk-hides-drops.md).

**Test.** `CopiedJunk.H901_N2761_*`, which failed without the fix for 2 and 100 copies. The tester's script passed on our machine even without it, 12 s after the junk ended. With it that took 4 s. Each is one run.

**Cost.** In one endless stream of copies, 1,811 of 100,000 drops were told as sequels.
