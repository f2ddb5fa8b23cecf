# H408: On a shared trunk, one packet between two chains makes a chain with a 3 ms max_delay wait up to 20 ms.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1, no packet waits "longer than the chain's `max_delay`". networks.md, "Sharing a trunk": "each chain has its own part of the ring and its own holds."
- **What happens:** Chains a (20 ms) and b (3 ms) share a trunk. One packet goes between them every 1.9 s. 114 to 250 packets a minute that are b's alone take over 6 ms, up to 19 ms.
- **Cause:** A packet of two owners marks both as mixing. `try_to_follow` (holding.h) then puts b's frames behind a's queue, which was plugged before `mixed_delay` applied.
- **Runs:** 3 of 3. **207f277:** has no trunks.
- **Fix:** Flush a queue that opens later than the joining frame's `max_delay` allows. Better, do not mix on a trunk: a connection between two chains is always of both, so it can always follow one of them, and no other frame need follow it.

**Test.** `tests/finds/plane/trunk_neighbour_delays_past_max.py`, which is expected to fail.
