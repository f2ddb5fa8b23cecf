# N6350: A migration's copy and a drop in its connection may be told as one critical `modify`.

Status: fixed
Class: WRONG

**Found by.** `bench cloud --seed 8`, in one run. A packet was dropped on the last link, and 0.46 s later one of that connection's 15 copies was taken for its altered form. The `or` list had the truth.
A stopped guest's losses could do the same, with no deed at all.

**Cause.** The core pairs no missing packet with a replay. But it knows a replay only if both came out in one tick of 50 ms.

**Rule.** `ExitCopies` already pairs the two exits' packets, for the label. It now tells the core of each pair, and one extra packet with that digest is a replay. If the link altered a packet and gave it to both exits, the other is still a `modify`.

**Not chosen.** The core could keep its last tick's exits. That misses an original which the sieve has taken, and would belong in the checkpoint.

**Test.** `Migration.N6350_*`. Without the fix, about 6 of 20 drops read `modify`.
