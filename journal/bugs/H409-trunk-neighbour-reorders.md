# H409: On a shared trunk, a rare packet between two chains makes the tagger hold and reorder a chain that is never to be held.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1. kernel-tagger.md: "On one CPU, a chain's frames all follow those that it has held." timing.md: "With `carries = "none"` it is never held".
- **What happens:** After one packet from the carrier's prefix, a chain with `carries = "none"` waits in the carrier's spells for a second. As that second ends, its packets overtake each other: 6 to 30 of 7,280, all on one CPU.
- **Cause:** `is_mixing` runs out by the clock while the chain still has frames in the other's queue, and `try_to_follow` then no longer finds that queue. `follow_other_cpu` ignores a place on its own CPU.
- **Runs:** 3 of 3. **207f277:** has no trunks.
- **Fix:** That of H408. For trains, let mixing last until the chain's frames have left other chains' queues.

**Test.** `tests/finds/plane/trunk_neighbour_reorders.py`, which is expected to fail.
