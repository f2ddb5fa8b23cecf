# H902: A link that injects 32 million packets in 4 s gets no finding at all, though a smaller flood is told.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

**Promise.** docs/threat-model.md: "Flood a tap until it overflows | The flood is reported as `inject`."

**What happens.** A link injects 32 million packets in 4 s. The tenant reads `tap_blind` for 20 s, and no finding. A small flood is told in full.

**Cause,** from reading and the log. The core must read past an extra packet's time before it tells of it, and that time holds millions of them.
It has told nothing when `OwnedChain::watch_backlog` logs "cannot catch up" and skips. The extra packets that it had already found are thrown away.

**Runs.** 3 of 3, and once more with `checker/storm.py`. The control passed. 207f277 was not run.

**Fix.** Tell a surplus from the runs' counts before a skip, or cap the extra packets that one tick takes in.

**Test.** `tests/finds/stress/injected_flood_never_told.py`, which is expected to fail.
