# N3042: In merged captures, an honest NAT behind another rewriting function is accused if the sender's IP id never changes.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise 4. The first function's output has four segments to a frame, the NAT's input two, and its output one. 90 of 120 segments are `modify` (3 runs of 3).
It is a regression from N2712's fix: 518afbab has no finding.

**Cause.** We only read it. `Reconciler::divide` guesses that the ids in a merged frame rise. `keep_for_function` replaces such a guess only if the input holds that segment alone, so the NAT is held to the guessed ids.

**Test.** `tests/bugs/captures/second_nat_accused_of_guessed_ids.py` is expected to fail, and passes with `--control`.

**Fix.** A function is given the frame that was captured whenever any of its segments was cut out by a guess. The script is now marked as fixed.
