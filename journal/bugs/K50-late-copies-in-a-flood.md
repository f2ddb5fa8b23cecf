# K50: Copies of a packet that is late in a flood may get out of step unseen

Status: fixed

**Found by.** The project's own documents.

**How it showed.** Reasoned only. Six played floods of 110,000 packets/s did not show it. They had a copy each 5, 20 or 100 ms, of which a link
held a third or an eleventh for 300 ms, and none had a finding. No tap lost packets in them.
Nor did 36 more of 125,000 packets/s: a copy each 20, 50 or 100 ms, with one or every second, third or seventh held for 130, 300 or 380 ms.

A reviewer (a model) played 180 more of 125,000 packets/s, with a copy each 20, 50 or 100 ms that a link held for 30 to 300 ms. Half had a tap's restart or a new key, and a third a dropped copy. No dropped copy's
block was vouched for. Two had a false `inject`, each after a new key on a link that held copies for 300 ms while other packets passed. Those have it at 500 packets/s too, so the flood is not their cause. They look like N475.

**Cause.** In a dense run, only copies within that run are known to be repeated, so those that come once a run are not kept in step.

**Fix.** Outside floods, see [copies-in-step.md](../copies-in-step.md).

**Now.** [Deciding by counts](../deciding-by-counts.md) keeps no copies in step, at any rate: it counts them.

**Test.** `InAFlood.K50_OneDropAmongLateCopiesIsToldAfterANewKey` and `InAFlood.LateCopiesAreNoDrops`.
