# H827: Without --entry, a packet that overtakes another connection's on an honest first link is told as an injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md, Clocks: without `--entry` a packet "is an injection only if it is one too many and came when nothing was sent". Six are sent and six arrive, two of them swapped: 1 inject. 4 of 400 random sparse captures showed it.
Cause (likely): `Aligner::run_by_count` counts between two markers, and a packet that overtook a run's last one is one too many there. Fix: no injection if a neighbouring run is one short, or the totals agree.

**Test.** `tests/finds/field/overtaking_without_entry_accused.py`, which is expected to fail.
