# N281: A function that lets nothing through for 2 to 5 s may get no `blackout` incident

Status: open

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

**Fix.** None yet. The verifier could put the times of a block's first and last passing packets in its verdict. That was not tried.

**Test.** `tests/bugs/clients/short_blackout_untold.py`, expected to fail. In two runs none of its eight blackouts was told;
with `--control`, all were.

**Cost.** None.
