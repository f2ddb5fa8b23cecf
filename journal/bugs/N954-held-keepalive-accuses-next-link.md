# N954: in capture files, one held keepalive brings findings against an untouched connection

Status: fixed

**Found by.** A tester (a model), on the real program. [N820](N820-nat-port-of-a-later-lookalike.md)'s fix caused it.

**How it showed.** A NAT that may normalize held one keepalive for 1 s. In about 15 of 40 captures, 60 to 100 packets of another connection were reported too.

**Cause.** The held packet could be tied to a lookalike far ahead. Ties with rivals out of reach were taken for sure ones, as in [N952](N952-nat-redirects-keepalive.md), and any tie set the clock for the packets after it.

**Fix.** N952's rule alone mends the tester's case. It made one random chain worse, though: a redirected packet was tied 0.5 s ahead, the clock followed, and 245 packets were reported.
So one guess far ahead no longer moves the clock. Two in a row do, so that a real step is followed. That chain now reports about 17.

**Test.** `tests/bugs/captures/held_keepalive_accuses_next_link.py`, plain and with `--lone`. `random_lookalikes.py --links --seeds 821 821 --most 60` guards the rule for the clock.

**Cost.** Among lookalikes, a clock that steps back is followed one packet later.
