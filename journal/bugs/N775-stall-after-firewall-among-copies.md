# N775: in capture files, stalls or clock steps after a firewall that may drop can accuse streams of identical packets

Status: fixed

**Found by.** A tester (a model). The last release has it too.

**How it showed.** The firewall blocks 30% of five such streams. With five stalls of 1.5 s on the last link, 19 of 30 honest recordings have findings. With five clock steps instead, the tester saw 25.

**Cause.** Not traced. The guess is that, once the offset jumps, the two captures take different copies for the blocked ones. N42 is like it.

**Earlier tries.** None was tried, for lack of time.

**Fix.** Copies get bounds and are counted: [the design for capture files](../captures-by-counts.md).

**Test.** `tests/bugs/captures/stall_after_firewall_among_copies_accused.py`, plain and with `--steps`.
