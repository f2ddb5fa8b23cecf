# N1201: the core's answers could depend on how its logs were split, when an instance joined

Status: fixed
Class: CAUTIOUS

**Found by.** The core's generator, in 1 of 400,000 histories that were played twice. No release had it.

**Cause.** Idle time was skipped past the join. With two instances a recalled packet is kept for 3 s, so one that would have been let go before was still there to excuse a replay.

**Fix.** No skip passes a join. We first blamed the handoffs in that history, and so found by reading that a saved state could say that a source had left before all its sightings were
added again. That is mended too.

**Test.** `Histories.N1201_*`, and `Firewall.N1201_*` for the saved state.
