# H825: In capture files, one altered packet counts as a drop and an injection if its connection's path is a few milliseconds faster.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

verdicts.md: "no packet is counted twice, unless its address or port was changed." If a quiet connection's path is 3 ms or more faster than the rest, one altered packet is 1 drop and 1 inject.
Cause (likely): `Aligner::place_unknown` bounds it by the next anchor, so it seems to leave before it entered. Fix: let an unknown packet pair with a missing one of its connection up to 400 ms later.

**Test.** `tests/finds/field/change_on_faster_path_counted_twice.py`, which is expected to fail.
