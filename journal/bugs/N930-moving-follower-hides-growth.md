# N930: a follower that is behind never prints an incident's growth

Status: fixed

**Found by.** A tester (a model).

**How it showed.** One chain's tagger was down. On another chain, `incidents --follow` printed "modify 3", and never the "modify 35" that it grew to.

**Cause.** A regression of N899. The 30 s between two lines of one incident were counted on the stream's `elapsed_ms`, and a follower that is behind now
starts a new stream at least that often.

**Fix.** They are counted on the reader's monotonic clock.

**Test.** `tests/bugs/clients/moving_follower_hides_growth.py`.

**Cost.** None.
