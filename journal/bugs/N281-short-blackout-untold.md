# N281: A function that lets nothing through for 2 to 5 s may get no `blackout` incident

Status: fixed

**Found by.** A developer (a model), on the real programs, while checking the fix of [N277](N277-false-blackout.md).

**How it showed.** A function went dark three times on each of eight chains. These are the blackouts told in one run, and in one
with N277's first fix, which still counted a block as wholly blocked if it met a silence. The "Before" figures are
another model's run.

| Dark for | 30 packets/s | Before | 400 packets/s | Before |
|---|---|---|---|---|
| 1.8 s, which is no blackout | 0 | 1 | 0 | 0 |
| 2.3 s | 2 | 3 | 0 | 2 |
| 3 s | 3 | 3 | 0 | 3 |
| 6 s | 3 | 3 | 3 | 3 |

**Cause.** The ledger knows how many of a block's packets were kept, but not when. So it counts only blocks of which none passed,
and loses up to 1.5 s at each end. N277's fix made this worse: the older rule found more short blackouts, but also false ones,
and began true ones up to 0.9 s early. The fix was kept, since a false blackout blames a function for what it did not do.

**Fix.** A verdict says how many packets were kept before its first that passed, and for how long, and the same after its last (`DarkEnds`). The ledger takes such a block
as up to three, under N277's rule. A witness gives no time for a blocked packet, so the ends come from the packets that passed: their times at the exit, less the transit
of their run's first or last packet. If both of those were blocked, the whole run counts as passing. The exit's times alone would lengthen a slow chain's blackouts by its transit.

**Test.** `tests/bugs/clients/short_blackout_untold.py`, `Blackouts.ReachIntoTheBlocksAtTheirEnds` and `DarkEnds.*`. `Incidents.ABlackoutNamesTheFunctionThatStoppedWhatHadPassed`
has its first six verdicts again, and a blackout of 2.1 s.

**Cost.** About 5 bytes in a verdict whose first or last packet was blocked, and 32 bytes of memory for each open block.
