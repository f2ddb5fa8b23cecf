# N4301: In `bench failover` on busy cores, one or two blocks of 1.8 million are of unknown contents in one run and not in another.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), with `--flows 100000 --rate 200000 --seconds 16 --disturb-after 8 --seed 3`, on four cores of a machine that was compiling.

**How it showed.** In two of four tries. Once the kill and the move each had 2 `blinded`. Once the run with no fault had the extra block, and the kill's `intact` then counted as 1 `changed`. So it needs no handoff.
Every chain's packets and findings added up.

**Cause.** Not traced, since the examples did not give the reason. They now do.

**Test.** None.
