# H611: A change of an inline chain's egress exits 0 while its exit is cut off, and every packet goes on to the old address.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "A change that is saved but not yet in full effect exits 1".
- **What happens:** with the exit cut off, `chain apply --wait` exits 0, and all 1,201 later packets go to the old egress. CHANGELOG.md also says that adding an inline chain while a tap is down exits 1. Without `--wait` it exited 0 (one run).
- **Cause:** `save_chain` awaits only taps that are new to the chain.
- **Runs:** 3 of 3.
- **Fix:** await every tap whose part has changed.

**Test.** `tests/finds/operators/new_egress_reported_done.py`, which is expected to fail.
