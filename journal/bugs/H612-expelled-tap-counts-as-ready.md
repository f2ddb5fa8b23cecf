# H612: A chain that is added or moved through a tap of an expelled server is reported ready, and then carries nothing or gets no verdicts.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** as H601, and operations.md: "If a tap that is new to the chain has not confirmed in 6 s, the command names it and exits 1."
- **What happens:** a chain added through an expelled server's exit, and one moved there, both exit 0. The first delivers 0 of 2,401 packets. The second falls behind.
- **Cause:** `unheard` (src/control/unheard.cc) passes over nodes that are not admitted, and `resolve_tap` accepts them.
- **Runs:** 3 of 3.
- **Fix:** refuse such a tap where it is new to a chain.

**Test.** `tests/finds/operators/expelled_tap_counts_as_ready.py`, which is expected to fail.
