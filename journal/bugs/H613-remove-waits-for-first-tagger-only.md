# H613: `chain remove` succeeds and the chain closes while its second tagger has not heard, and goes on cutting blocks.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "It succeeds once the tagger has confirmed. After 6 s it exits 1, and `chain list --removed` shows the wait."
- **What happens:** with the second tagger cut off it exits 0, and the chain closes. That tagger closed 11 more blocks in 12 s.
- **Cause:** `remove_chain`, `await_earlier_removals` and `awaited_tap` (src/control/path.cc) use `chain.tagger()` alone.
- **Runs:** 3 of 3.
- **Fix:** await all of stage 0.

**Test.** `tests/finds/operators/remove_waits_for_first_tagger_only.py`, which is expected to fail.
