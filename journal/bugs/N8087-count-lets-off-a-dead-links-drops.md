# N8087: A chain that a dead link puts into a count had about a fifth of its drops in no finding

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), whose report and runs these are.

It is CLEAN (deeds with no finding; no block of that time reads clean). Takes a dead link and little memory. **Not new**: 144d76e4 tells as few.

**Promise.** Issue 67: "a link that loses 1, 20 or 100% has every deed counted once", and "lost packets cost no more than carried ones".

**How it showed.** 15,000 packets/s, `memory_mib = 32`, the second link dead for 9 s, no fault of a node. 110,235 to 111,096 of 135,000 drops were told, in 4 of 4 runs (one with a kill); 144d76e4 told 111,057. With the default memory all are told. The `drop` warning is raised.

**Cause.** A count's table was too small for the 3 s of a dead link. It did keep the other entries by their number, which the report had missed. But every exit from the hop paid for the oldest of those, since it might be a twin of one.
So when the link came back, its new packets paid for all that it had lost in the last 3 s and that had no name.

**Fix.** The refused names of each half second go into a filter. An exit pays only if some filter may have it, and for none from before the first such.
A hop with under 128 KiB for filters, as with a `memory_mib` under about 8, has none, and each exit pays as before. The smallest filters took a verifier with 2 MiB past that.

| Tried, in simulated time at 15,000 packets/s with 8 to 32 MiB | Drops told |
|---|---|
| One filter of all refused names | 67 to 99.9%. The table is still full when the link comes back, so the new packets are refused too, and paid for the older ones. |
| One filter, with each name's half second in its hash | 87 to 99.5%. Eight look-ups in a crowded filter made too many mistakes. |
| **A filter for each half second** | 99.2 to 99.96% |

The script told 111,605 of 135,000 with the first, which we had landed on the strength of a unit test. It tells over 134,000 with the later ones.

**What is not told** is about 50 ms of drops each time that a count ends amid the outage. That is the [seam's stated limit](../../src/verify/counting.md#handoff), by its size and by when it shows. We did not trace it further.

**Cost.** While a hop has refused entries, each exit takes up to eight look-ups in small filters. We did not time that. A hop that has room pays nothing.

**Test.** `DeadLinkInACount.N8087_*` and `CoarseTransit.N8087_*`. `tests/bugs/limits/count_lets_off_a_dead_links_drops.py` has no mark, since it has not had 20 runs under load.
