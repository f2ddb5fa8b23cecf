# N2306: On the last link of the way back, a mirror still has each deed counted twice.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "Each deed is counted once". A two-way chain begins with a mirror. Ten answers that are dropped on that link count as 20, in 3 of 3 runs. Ten forward packets count as 10 (1 run).
This is left of H211, and was the same before f04d657a (1 run).

**Cause.** Only read. `Matching::find_mirrored` compares only the hops' first senders. The exit's hop serves both directions, and its first sender is of the way forward.

**Test.** `tests/finds/networks/last_mirror_on_way_back_counts_twice.py`, which is expected to fail.
