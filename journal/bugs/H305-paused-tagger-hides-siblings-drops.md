# H305: A pause of one tagger excuses drops of packets that the chain's other tagger logged.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** tagger 2 is paused for 8 s. 31 to 38 of 119 dropped packets, all logged by tagger 1, get no finding. They are those of the 3 s before tagger 2 returns. A cut does the same.

**Cause.** The gap for a run that could not be recovered excused any missing packet on the first link.

**Fix.** [A gap has a route](../a-gap-has-a-route.md): what a source did not send excuses only its own packets.

**Test.** `Excuses.H305_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
