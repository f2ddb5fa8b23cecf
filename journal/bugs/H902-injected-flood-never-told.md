# H902: A link that injects 32 million packets in 4 s gets no finding at all, though a smaller flood is told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** docs/threat-model.md: "Flood a tap until it overflows | The flood is reported as `inject`."

**What happens.** A link injects 32 million packets in 4 s. The tenant reads `tap_blind` for 20 s, and no finding. A small flood is told in full.

**Cause,** from reading and the log. The core must read past an extra packet's time before it tells of it, and that time holds millions of them.
It has told nothing when `OwnedChain::watch_backlog` logs "cannot catch up" and skips. The extra packets that it had already found are thrown away.

**Runs.** 3 of 3, and once more with `checker/storm.py`. The control passed. 207f277 was not run.

**Fix.** Junk is [counted and told in its own tick](../who-pays-for-a-flood.md). The core is given it a tick at a time, where it got a second's worth and ran out of memory before its first step.
A chain that must give up its memory first ends its step, so that a checkpoint keeps what it found.

**Test.** `Junk.H902_IsToldThoughItsBacklogIsSkipped`, which we saw fail with counting alone. The tester's script then told 998,000 packets, and the chain was clean 2 s after the flood. Just before the fix it told none.

**Cost.** The count is of what the taps logged and the verifier reached. The rest of such a flood is `tap_overflow`: a lapse's count is only an upper bound, so it can accuse nobody.
