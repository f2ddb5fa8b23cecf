# K50: Copies of a packet that is late in a flood may get out of step unseen

Status: open

**Found by.** The project's own documents.

**How it showed.** Reasoned only. Six played floods of 110,000 packets/s did not show it. They had a copy each 5, 20 or 100 ms, of which a link
held a third or an eleventh for 300 ms, and none had a finding. No tap lost packets in them.
Nor did 36 more of 125,000 packets/s: a copy each 20, 50 or 100 ms, with one or every second, third or seventh held for 130, 300 or 380 ms.

**Cause.** In a dense run, only copies within that run are known to be repeated, so those that come once a run are not kept in step.

**Fix.** Outside floods, see [copies-in-step.md](../copies-in-step.md).

**Test.** None that fails, since it could not be shown. `InAFlood.LateCopiesAreNoDrops` passes.

**Cost.** None yet.
