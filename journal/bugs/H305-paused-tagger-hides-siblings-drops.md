# H305: A pause of one tagger excuses drops of packets that the chain's other tagger logged.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promise 4: "A tap's own trouble excuses only what it can explain". networks.md: "the chain goes on without it".
- **What happens:** tagger 2 is paused for 8 s. 31 to 38 of 119 dropped packets, all logged by tagger 1, get no finding. They are those of the 3 s before tagger 2 returns. A cut does the same.
- **Cause:** `Recovery::lose_run` adds an unbounded `kUnsent` gap for each run that was written off. It excuses any missing packet on the first link, whichever tagger sent it.
- **Fix:** let that gap excuse only its own source's packets.

**Test.** `tests/finds/history/paused_tagger_hides_siblings_drops.py`, which is expected to fail.
