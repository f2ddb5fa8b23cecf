# H112: An honest NAT that lets a packet go after 24 s is accused of injecting it, if its inline witness is paused then.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** A NAT with `may_drop` lets five packets go after 24 s, while its inline witness is paused for 9 s. All five are `inject at f1`. Random runs showed the like with `normalize` and a pause of 4 s,
once as `modify`. Packets that *enter* during the pause were not accused in this script, nor were any with the taps in the kernel.

**Cause.** After a pause the witness dates what waited to enter by when it hands it on. That aged the hashes of held packets before the exits that had waited were read.

**Fix.** No hash expires by age while the witness may be catching up, as no whole copy did. The cap on their number still holds.

**Test.** `Permissions.H112_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
