# H403: A tc filter that classifies only some packets at a tagger's rx point makes the tagger reorder a tenth of a connection's packets.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1, "each connection in order". kernel-tagger.md: "Where a hold would do harm or have no effect, the tagger holds none of the chain's packets."
- **What happens:** One u32 filter of priority 10 gives short packets a class at the tagger's `rx` point. 2,124 to 2,696 of a connection's 20,000 packets are overtaken. `status` is healthy, and the blocks are clean.
- **Cause:** A filter that matches ends the hook, so those frames never reach `hold_received` (gate.bpf.cc), and the others wait. `Gates::look_at_gates` gives up holding only if *no* frame has got there for 500 ms.
- **Runs:** 3 of 3. **207f277:** no.
- **Fix:** In `on_rx`, a kept passage that nobody took proves that a frame missed the last filter. Make that an obstacle for its chain, for a long while.

**Test.** `tests/finds/plane/partial_filter_reorders.py`, which is expected to fail.
