# H601: A `chain apply --wait` that failed because a tap has not heard succeeds when it is run again, so the sender is switched to a chain that delivers nothing.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** inline-taps.md: "With `--wait`, `chain add` and `chain apply` succeed once every tap has saved the chain."
- **What happens:** the first run exits 1 and names the cut-off exit. The second exits 0 at once. The sender is switched, and 0 of 901 packets arrive.
- **Cause:** `save_chain` (src/control/chain_edits.cc) returns for an unchanged chain before it names an audience.
- **Runs:** 3 of 3.
- **Fix:** with `wait`, await the taps of unchanged chains too, as `await_earlier_removals` does.

**Test.** `tests/finds/operators/retried_apply_says_ready.py`, which is expected to fail.
