# N8087: A chain that a dead link puts into a count had about a fifth of its drops in no finding

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), whose report and runs these are.

It is CLEAN (deeds with no finding; no block of that time reads clean). Takes a dead link and little memory. **Not new**: 144d76e4 tells as few.

**Promise.** Issue 67: "a link that loses 1, 20 or 100% has every deed counted once", and "lost packets cost no more than carried ones".

**How it showed.** 15,000 packets/s, `memory_mib = 32`, the second link dead for 9 s, no fault of a node. 110,235 to 111,096 of 135,000 drops were told, in 4 of 4 runs (one with a kill); 144d76e4 told 111,057. With the default memory all are told. The `drop` warning is raised.

**Cause.** A count's table was too small for the 3 s of a dead link. It did keep the other entries by their number, which the report had missed. But every exit from the hop paid for the oldest of those, since it might be a twin of one.
So when the link came back, its new packets paid for all that it had lost in the last 3 s and that had no name.

**Fix.** The refused names go into a filter, and only an exit that may be in it pays. A filter that is too full only brings the old rule back.

**Cost.** One word of a filter for each entry that finds no room, and for each exit while there are such. A hop that has room pays nothing.

**Test.** `CoarseTransit.N8087_*`. `tests/bugs/limits/count_lets_off_a_dead_links_drops.py` has no mark, since it has not had 20 runs under load.
