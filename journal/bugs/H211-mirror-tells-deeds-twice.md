# H211: On a link with a mirror each deed is counted twice, and a bypass is also told as an injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** verdicts.md, "So no packet is counted twice, unless its address or port was changed."
- **Seen:** 10 modifications and 10 bypasses count as 40 packets, 10 of them as `inject fw>ids`. Drops ahead of the mirror are told at both places too.
- **Cause:** the mirror is a hop of its own, and `Counter::trace` (decide/counter_limits.cc) passes over it, so its halves are never tied to the main path's.
- **Fix:** tell a mirror's half as a sequel when the same packet has a finding on the main path.

**Test.** `tests/finds/networks/mirror_tells_deeds_twice.py`, which is expected to fail.
