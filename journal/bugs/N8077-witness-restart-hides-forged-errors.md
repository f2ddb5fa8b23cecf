# N8077: Half a second's restart of any witness hides 7 s of the ICMP errors that another link forges.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs. The figures are our own runs.

**How it showed.** The last link forged ten "too big" a second, and the first function's witness was down for 0.5 s. 89 or 90 of 160 were told, in three runs, and the rest were only `unchecked_change`.
0.7.0 tells all 160, so it came with [the marks](../marking-frames.md).

**Cause.** By reading: a gap at any link stands for lost packets that an answer may be about. `Answers` lets it reach 3.3 s forward, for a router that waits for a neighbour, and 3 s back, for a packet that may have come out in the gap.

**Tried.** Nothing was built. These were weighed.

- To count only gaps at the answer's own link would accuse honest links, since an answer goes back to its sender and may come out of another link than lost the packet.
- To undo V906's fix would make each honest "too big" critical again, with no fault at all.
- A chain with no routed or switched link has only "too big", which comes at once. A shorter reach there would halve the time.
- Such answers could be minor findings. An honest tunnel would then get some at each restart.

**Test.** `tests/bugs/core/witness_restart_hides_forged_errors.py` is expected to fail.
