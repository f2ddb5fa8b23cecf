# Q21: A link could replay a multicast at will, and left-out frames bought a function forged resets.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 1,000 replays of 20 multicast packets got no finding. After a pause beside 12,000 UDP frames that a chain of TCP left out, nor did 40 resets that its function forged.

**Cause.** Any number of copies of a digest were excused. And a witness that had missed left-out frames excused two answers for each, in any connection.

**Fix.** Each departure of a frame for a group excuses one arrival at each point; see [the marks](../marking-frames.md). For the second, a frame that found no room has no digest to tie an answer to. But the answer shows its connection, and the chain's selectors
say whether a packet of that could have been left out. Only then is it excused.

**Cost.** A function that retags, or that rewrites in a chain with a `not` selector, keeps the old excuse, since its answer does not show how the packet came. That is within the count of frames that its witness missed. For 3 s a reset may also answer a fragment, which has no ports.

**Test.** `Marks.Q21_*` and `Permissions.Q21_*`, in simulated time. `tests/bugs/core/link_replays_multicast_untold.py` passes on the real programs. It has no mark, since it has not been run 20 times under load. So does `left_out_flood_hides_forged_resets.py`.
